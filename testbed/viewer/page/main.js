// Connects the controls to the timeline, and redraws the views when it changes.

class ReplayPage {
  constructor(data) {
    this.data = data;
    this.playbackRequest = null;
    this.timeline = new Timeline(data);
    this.timeline.seekTime(data.end_time);
    this.meshView =
        new MeshView(getElement('mesh'), data.links, this.timeline, node => this.selectNode(node));
    this.plots = listPlotSeries(data, this.timeline)
                     .map(series => new Plot(series, data, time => this.seekTime(time)));
    getElement('plots').append(...this.plots.map(plot => plot.element));
    getElement('time').max = data.end_time;

    if (data.report) {
      this.showRun();
    } else {
      showSnapshotHeader(data);
      this.fleetView = new FleetView(data, this.meshView, node => this.selectNode(node));
    }
    this.addControlListeners();
    this.applyFragment();
  }

  showRun() {
    const {data} = this;
    showHeader(data);
    showOperations(data, time => this.seekTime(time));
    showReport(data.report, violation => {
      this.timeline.seekTime(violation.t);
      this.selectNode(data.node_ids.findIndex(id => Number(id) === violation.nodes[0]));
    });
  }

  addControlListeners() {
    getElement('time').addEventListener('input', event => this.seekTime(event.target.valueAsNumber));
    getElement('previous')
        .addEventListener('click', () => this.seekTime(this.timeline.findPreviousChangeTime()));
    getElement('next').addEventListener('click', () => this.seekTime(this.timeline.findNextChangeTime()));
    getElement('play').addEventListener(
        'click', () => this.playbackRequest ? this.stopPlayback() : this.startPlayback());
    getElement('fit').addEventListener('click', () => this.meshView.fitView());
    for (const id of ['level', 'metric']) getElement(id).addEventListener('change', () => this.drawPage());
    getElement('node-search').addEventListener('input', () => this.drawPage());
    window.addEventListener('hashchange', () => this.applyFragment());
    new ResizeObserver(() => {
      this.meshView.fitView();
      for (const plot of this.plots) plot.drawPlot(this.timeline.time);
    }).observe(getElement('mesh'));
  }

  /** Applies a URL fragment such as `#t=12.5&level=6`. */
  applyFragment() {
    const parameters = new URLSearchParams(location.hash.slice(1));
    if (/^[1-6]$/.test(parameters.get('level'))) getElement('level').value = parameters.get('level');
    const time = parseFloat(parameters.get('t'));
    this.seekTime(Number.isNaN(time) ? this.data.time_zero : time);
  }

  seekTime(time) {
    this.timeline.seekTime(time);
    this.drawPage();
  }

  selectNode(node) {
    getElement('node-search').value = this.data.node_ids[node] || '';
    this.drawPage();
  }

  startPlayback() {
    if (this.timeline.time >= this.data.end_time) this.timeline.seekTime(0);
    let previousTimestamp = null;
    const advanceFrame = timestamp => {
      const elapsedSeconds = previousTimestamp === null ? 0 : (timestamp - previousTimestamp) / 1000;
      previousTimestamp = timestamp;
      this.playbackRequest = requestAnimationFrame(advanceFrame);
      this.seekTime(this.timeline.time + elapsedSeconds * Number(getElement('speed').value));
      if (this.timeline.time >= this.data.end_time) this.stopPlayback();
    };
    this.playbackRequest = requestAnimationFrame(advanceFrame);
    getElement('play').textContent = 'Pause';
  }

  stopPlayback() {
    cancelAnimationFrame(this.playbackRequest);
    this.playbackRequest = null;
    getElement('play').textContent = 'Play';
  }

  drawPage() {
    const {data, timeline, meshView} = this;
    meshView.level = Number(getElement('level').value);
    meshView.selectedNode = data.node_ids.indexOf(getElement('node-search').value.trim());
    getElement('time').value = timeline.time;
    getElement('time-label').textContent = `${formatTime(timeline.time)} of ${formatTime(data.end_time)}`;
    showMeshSummary(timeline);
    showGroups(timeline.listGroups(meshView.level), meshView.groupColors);
    showNodeDetails(timeline.nodes[meshView.selectedNode], meshView.level);
    showEvents(data, timeline.time, meshView.selectedNode);
    for (const plot of this.plots) plot.drawPlot(timeline.time);
    this.fleetView?.showPanels();
    meshView.drawMesh();
  }
}

new ReplayPage(JSON.parse(getElement('run-data').textContent));
