// The panels of `ventoctl topology --html`: the state of each router and link, and what has changed.

const CHANGE_ROW_LIMIT = 200;
const MATCH_ROW_LIMIT = 20;
const LINK_ROW_LIMIT = 200;
const UNKNOWN_COLOR = '#9aa3b0';
const CPU_CLASSES = [
  {limit: 50, name: 'below 50%', color: '#14733c'},
  {limit: 90, name: '50 to 89%', color: '#d99100'},
  {limit: Infinity, name: '90% or more', color: FAILURE_COLOR},
];

function formatRate(rateKbit) {
  if (typeof rateKbit !== 'number') return 'unknown';
  return rateKbit < 1000 ? `${rateKbit} kbit/s` : `${Number((rateKbit / 1000).toPrecision(3))} Mbit/s`;
}

function formatChange({change, before, now}) {
  const descriptions = {
    router_gone: 'gone',
    router_silent: 'does not reply',
    locator_lost: 'has no locator',
    gateway_withdrawn: 'is no longer a gateway',
    link_gone: now === 0 ? 'link gone' : `${now} of ${before} links left`,
    cpu_percent: `CPU load ${before}% to ${now}%`,
    rate_kbit: `${formatRate(before)} to ${formatRate(now)}`,
    loss_percent: `loss ${before}% to ${now}%`,
    cost: `cost ${before} to ${now}`,
  };
  return descriptions[change];
}

class FleetView {
  /** `data.graph` has the nodes of `data.node_ids` in the same order. `onSelect` receives a node index. */
  constructor(data, meshView, onSelect) {
    this.labels = data.node_ids;
    this.nodes = data.graph.nodes;
    this.meshView = meshView;
    this.onSelect = onSelect;
    this.indexes = new Map(this.nodes.map((node, index) => [node.id, index]));
    this.searchTexts = this.nodes.map(
        (node, index) => [this.labels[index], node.id, node.properties.unique_name,
                          node.properties.stable_address, ...node.local_addresses]
                             .join(' ')
                             .toLowerCase());
    this.nodeLinks = this.nodes.map(() => []);
    for (const link of data.graph.links) this.nodeLinks[this.indexes.get(link.source)].push(link);
    meshView.labels = this.labels;
    this.showChanges(data);
    this.addLocationLayout(data.links);
  }

  getLabel(id) {
    return this.indexes.has(id) ? this.labels[this.indexes.get(id)] : id;
  }

  createNodeRow(index, text, detail = '') {
    const onclick = () => {
      this.meshView.focusNode(index);
      this.onSelect(index);
    };
    return createElement(
        'li', {className: 'row'}, createElement('button', {className: 'seek', onclick}, text),
        createElement('span', {}, detail));
  }

  showChanges({graph, links}) {
    if (!graph.changes) return;
    const rows = graph.changes.slice(0, CHANGE_ROW_LIMIT).map(change => {
      const names = [change.router_id, change.neighbor_id].filter(Boolean).map(id => this.getLabel(id));
      return this.createNodeRow(
          this.indexes.get(change.router_id), names.join('\u2013'), formatChange(change));
    });
    getElement('changes-panel').hidden = false;
    getElement('changes-title').textContent = `${formatCount(graph.changes.length, 'change')} for the worse`;
    getElement('changes').append(...appendOmittedCount(rows, graph.changes.length));

    const getKey = ids => ids.sort().join(' ');
    const changedKeys = new Set(graph.changes.map(change => getKey([change.router_id, change.neighbor_id])));
    const goneKeys = new Set(
        graph.links.filter(link => link.properties.is_gone).map(link => getKey([link.source, link.target])));
    links.forEach(({source, target}, index) => {
      const key = getKey([this.nodes[source].id, this.nodes[target].id]);
      if (goneKeys.has(key) || changedKeys.has(key))
        this.meshView.degradedLinks.push({link: links[index], isGone: goneKeys.has(key)});
    });
    this.meshView.degradedNodes =
        graph.changes.filter(change => !change.neighbor_id).map(change => this.indexes.get(change.router_id));
  }

  addLocationLayout(links) {
    const locations = this.nodes.map(node => node.properties.location);
    if (locations.filter(Boolean).length < 2) return;
    const layouts = {links: this.meshView.points, location: computeMapLayout(links, locations)};
    getElement('layout-label').hidden = false;
    getElement('layout').addEventListener('change', event => {
      this.meshView.points = layouts[event.target.value];
      this.meshView.fitView();
    });
  }

  /** Returns the class of a router for `mode`, which is a value of the select element `metric`. */
  classifyNode({id, properties}, mode) {
    if (mode === 'version') return {name: properties.version ?? '0.3.0 or older'};
    if (mode === 'gateway') {
      const gatewayId = properties.is_gateway ? id : properties.gateway;
      return gatewayId ? {name: this.getLabel(gatewayId)} : {name: 'none', color: UNKNOWN_COLOR};
    }
    if (typeof properties.cpu_percent !== 'number') return {name: 'unknown', color: UNKNOWN_COLOR};
    return CPU_CLASSES.find(({limit}) => properties.cpu_percent < limit);
  }

  /** Colors the nodes by `mode`, and lists its classes instead of the groups. */
  showClasses(mode) {
    const classes = new Map();
    this.meshView.nodeColors = mode === 'group' ? null : this.nodes.map(node => {
      if (!node.properties.has_replied) return null;
      const {name, color = getDistinctColor(classes.size)} = this.classifyNode(node, mode);
      if (!classes.has(name)) classes.set(name, {id: name, prefix: name, color, nodeCount: 0});
      ++classes.get(name).nodeCount;
      return classes.get(name).color;
    });
    getElement('level').hidden = mode !== 'group';
    getElement('groups-title').textContent = mode === 'group' ? 'Groups' : 'Routers';
    if (mode === 'group') return;
    const entries = [...classes.values()].sort((left, right) => right.nodeCount - left.nodeCount);
    showGroups(entries, new Map(entries.map(({id, color}) => [id, color])));
  }

  showMatches(text, selectedNode) {
    const indexes = text && selectedNode < 0 ?
        this.searchTexts.flatMap((searchText, index) => searchText.includes(text) ? [index] : []) :
        [];
    const rows =
        indexes.slice(0, MATCH_ROW_LIMIT).map(index => this.createNodeRow(index, this.labels[index]));
    getElement('matches').hidden = !text || selectedNode >= 0;
    getElement('matches').replaceChildren(...appendOmittedCount(rows, indexes.length));
  }

  showRouter(index) {
    getElement('node-links').hidden = index < 0;
    if (index < 0) return;
    const {id, local_addresses: [locator = null], properties} = this.nodes[index];
    const {location, gateway, cpu_percent: cpuPercent} = properties;
    const state = properties.is_gone ? 'gone' : properties.has_replied ? 'running' : 'does not reply';
    showDefinitions('node-details', [
      ['State', state],
      ['Node ID', id],
      ['Locator', locator],
      ['Version', properties.version ?? 'unknown'],
      ['CPU load', typeof cpuPercent === 'number' ? `${cpuPercent}%` : 'unknown'],
      ['Gateway',
       properties.is_gateway ? 'this router' :
           gateway           ? this.getLabel(gateway) :
                               null],
      ['Location', location ? `${location.latitude}, ${location.longitude}` : null],
    ]);
    const links = [...this.nodeLinks[index]].sort(
        (left, right) => (right.properties.traffic_kbit ?? 0) - (left.properties.traffic_kbit ?? 0));
    const rows = links.slice(0, LINK_ROW_LIMIT).map(({target, properties}) => {
      const {traffic_kbit: traffic, rate_kbit: rate, loss_percent: loss} = properties;
      const detail =
          properties.is_gone ? 'gone' : `${formatRate(traffic)} of ${formatRate(rate)}, ${loss}% loss`;
      return this.createNodeRow(this.indexes.get(target), this.getLabel(target), detail);
    });
    getElement('node-links').replaceChildren(...appendOmittedCount(rows, links.length));
  }

  showPanels() {
    this.showClasses(getElement('metric').value);
    this.showMatches(getElement('node-search').value.trim().toLowerCase(), this.meshView.selectedNode);
    this.showRouter(this.meshView.selectedNode);
  }
}
