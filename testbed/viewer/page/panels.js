// The text panels. Strings from the run enter the document only as text nodes.

const HEADLINE_FIGURES = [
  'cold_start_s', 'reachable_s', 'settled_s', 'renumbered_count', 'worst_flow_loss_percent',
  'bridge_control_bytes'
];
const GROUP_ROW_LIMIT = 100;
const OPERATION_ROW_LIMIT = 2000;
const EVENT_ROW_LIMIT = 30;

function getElement(id) {
  return document.getElementById(id);
}

function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

function formatValue(value) {
  if (value === null) return 'none';
  if (Array.isArray(value)) return value.map(formatValue).join(', ') || 'none';
  if (typeof value === 'number') return value.toLocaleString('en', {maximumFractionDigits: 3});
  return typeof value === 'string' ? value : JSON.stringify(value);
}

function formatCount(count, noun) {
  return `${formatValue(count)} ${noun}${count === 1 ? '' : 's'}`;
}

function formatTime(time) {
  return `${time.toFixed(3)} s`;
}

function formatLink(data, index) {
  return `${data.node_ids[data.links[index].source]}\u2013${data.node_ids[data.links[index].target]}`;
}

function showDefinitions(id, entries) {
  getElement(id).replaceChildren(...entries.flatMap(
      ([name, value]) => [createElement('dt', {}, name), createElement('dd', {}, formatValue(value))]));
}

/** Returns `rows`, followed by the number of omitted rows if there are fewer than `totalCount`. */
function appendOmittedCount(rows, totalCount) {
  if (totalCount <= rows.length) return rows;
  return [
    ...rows, createElement('li', {className: 'muted'}, `${formatValue(totalCount - rows.length)} more`)
  ];
}

function createSeekRow(time, text, onclick) {
  return createElement(
      'li', {}, createElement('button', {className: 'seek', onclick}, `${formatTime(time)}: ${text}`));
}

function createVerdict([name, verdict], onSelectViolation) {
  const className = {held: 'success', violated: 'failure'}[verdict.status] || 'warning';
  const status =
      createElement('span', {className}, `${verdict.status}, ${formatCount(verdict.check_count, 'check')}`);
  const element = createElement('div', {}, createElement('div', {className: 'row'}, name, status));
  const rows = verdict.violations.map(
      violation => createSeekRow(violation.t, violation.message, () => onSelectViolation(violation)));
  if (rows.length)
    element.append(createElement('ul', {}, ...appendOmittedCount(rows, verdict.violation_count)));
  return element;
}

function showHeader(data) {
  const {passed} = data.report;
  Object.assign(
      getElement('verdict'),
      {textContent: passed ? 'Passed' : 'Failed', className: passed ? 'success' : 'failure'});
  const description = [
    data.runner, `daemon ${data.daemon}`, formatCount(data.node_ids.length, 'node'),
    formatCount(data.links.length, 'link')
  ];
  getElement('run-description').textContent = description.filter(Boolean).join(', ');
  if (data.history.truncation_time !== null) {
    getElement('limit-notice')
        .append(`Change limit reached: the replay ends at ${formatTime(data.history.truncation_time)}. `);
  }
  if (data.omitted_event_count)
    getElement('limit-notice').append(`${formatCount(data.omitted_event_count, 'protocol event')} omitted.`);
}

function showSnapshotHeader(data) {
  document.title = document.querySelector('h1').textContent = 'Vento mesh';
  document.body.classList.add('snapshot');
  getElement('run-description').textContent =
      `${formatCount(data.node_ids.length, 'node')}, ${formatCount(data.links.length, 'link')}`;
}

function showReport(report, onSelectViolation) {
  const {promises, end_conditions: endConditions, ...figures} = report;
  const verdicts = Object.entries({...promises, end_conditions: endConditions});
  getElement('verdicts').append(...verdicts.map(verdict => createVerdict(verdict, onSelectViolation)));
  showDefinitions(
      'headline-figures', Object.entries(figures).filter(([name]) => HEADLINE_FIGURES.includes(name)));
  showDefinitions(
      'other-figures', Object.entries(figures).filter(([name]) => !HEADLINE_FIGURES.includes(name)));
}

function showOperations(data, onSeek) {
  const rows = data.operations.slice(0, OPERATION_ROW_LIMIT).map(({time, name, nodes, links}) => {
    const targets = [...nodes.map(node => data.node_ids[node]), ...links.map(link => formatLink(data, link))];
    const description =
        targets.length > 4 ? formatCount(targets.length, nodes.length ? 'node' : 'link') : targets.join(', ');
    return createSeekRow(time, `${name} ${description}`, () => onSeek(time));
  });
  getElement('operations')
      .append(
          createSeekRow(data.time_zero, 'scenario time 0', () => onSeek(data.time_zero)),
          ...appendOmittedCount(rows, data.operations.length));
}

function showMeshSummary(timeline) {
  const runningNodes = timeline.nodes.filter(node => node.process === 'running');
  getElement('mesh-summary').textContent = [
    formatCount(timeline.listGroups(NETWORK_LEVEL).length, 'network'),
    `${formatValue(runningNodes.length)} running`,
    `${formatValue(runningNodes.filter(node => node.locatorCount > 1).length)} moving`,
    `${formatValue(runningNodes.filter(node => node.locatorCount === 0).length)} without a locator`,
  ].join(', ');
}

function showGroups(groups, groupColors) {
  const rows = groups.slice(0, GROUP_ROW_LIMIT).map(({id, prefix, nodeCount}) => {
    const marker = createElement('i', {className: 'marker'});
    marker.style.background = groupColors.get(id);
    return createElement(
        'li', {className: 'row', title: `Group ID ${id}`}, createElement('span', {}, marker, prefix),
        createElement('span', {}, formatValue(nodeCount)));
  });
  getElement('groups').replaceChildren(...appendOmittedCount(rows, groups.length));
}

/** `node` is undefined if no node is selected. */
function showNodeDetails(node, level) {
  const entries = node ?
      [
        ['Process', node.process],
        ['Locator', node.locator || null],
        ['Locators', node.locatorCount],
        ['Group ID', node.groups ? node.groups[level - 1].id : null],
        ['Identities', node.identityCount],
      ] :
      [];
  showDefinitions('node-details', entries);
}

/** Lists the latest events up to `time`: those of `selectedNode`, or of all nodes if it is -1. */
function showEvents(data, time, selectedNode) {
  const events =
      data.events.filter(event => event.time <= time && (selectedNode < 0 || event.node === selectedNode));
  const rows = events.slice(-EVENT_ROW_LIMIT).reverse().map(event => {
    const origin = createElement(
        'span', {className: 'muted'}, `${formatTime(event.time)}, node ${data.node_ids[event.node]}: `);
    return createElement('li', {}, origin, `${event.kind} ${event.detail}`);
  });
  getElement('events-title').textContent =
      selectedNode < 0 ? 'Latest events' : `Latest events of node ${data.node_ids[selectedNode]}`;
  getElement('events').replaceChildren(...appendOmittedCount(rows, events.length));
}
