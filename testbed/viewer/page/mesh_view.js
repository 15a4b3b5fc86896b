// Draws the mesh on a canvas, with zoom, pan and node selection.

const TEXT_COLOR = '#1c2430';
const MUTED_COLOR = '#5d6878';
const FAILURE_COLOR = '#c0262d';
const ACCENT_COLOR = '#1d5fbf';
const MOVING_COLOR = '#ffd98a';
const CLICK_TOLERANCE_PIXELS = 5;
/** The scale, in pixels between two packed nodes, at which their labels no longer cover each other. */
const LABEL_SCALE = 70;
const LABEL_LIMIT = 300;

/** Successive indexes get distant hues. */
function getDistinctColor(index) {
  return `hsl(${(212 + index * 137.5) % 360} 68% ${[48, 56, 36][index % 3]}%)`;
}

/** Returns a map from group ID to color. */
function assignGroupColors(timeline) {
  const colors = new Map();
  for (let level = 1; level <= NETWORK_LEVEL; ++level) {
    // The groups that exist at the end come first, and so differ most.
    const groups =
        [...timeline.listGroups(level), ...timeline.history.group_paths.map(path => path[level - 1])];
    [...new Set(groups.map(group => group.id))].forEach(
        (id, index) => colors.set(id, getDistinctColor(index)));
  }
  return colors;
}

/** Clears `canvas`, matches its resolution to the display, and returns a context in CSS pixels. */
function prepareCanvas(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = canvas.getContext('2d');
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

function traceCircle(context, {x, y}, radius) {
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
}

function drawLine(context, from, to) {
  context.beginPath();
  context.moveTo(from.x, from.y);
  context.lineTo(to.x, to.y);
  context.stroke();
}

class MeshView {
  /** `timeline` must be at the end of the run. `onSelect` receives a node index, or -1 for none. */
  constructor(canvas, links, timeline, onSelect) {
    this.canvas = canvas;
    this.links = links;
    this.timeline = timeline;
    this.points = computeLayout(links, timeline.nodes.map(node => node.groups ? node.groups[0].prefix : ''));
    this.groupColors = assignGroupColors(timeline);
    /** FleetView sets these. A color replaces that of the node's group. */
    this.nodeColors = null;
    this.labels = null;
    this.degradedLinks = [];
    this.degradedNodes = [];
    this.level = 1;
    this.selectedNode = -1;
    this.scale = 1;
    this.origin = {x: 0, y: 0};
    this.addPointerListeners(onSelect);
  }

  addPointerListeners(onSelect) {
    let drag = null;
    this.canvas.addEventListener('pointerdown', event => {
      drag = {x: event.offsetX, y: event.offsetY, origin: this.origin};
      this.canvas.setPointerCapture(event.pointerId);
    });
    this.canvas.addEventListener('pointermove', event => {
      if (!drag) return;
      this.origin = {x: drag.origin.x + event.offsetX - drag.x, y: drag.origin.y + event.offsetY - drag.y};
      this.drawMesh();
    });
    this.canvas.addEventListener('pointerup', ({offsetX: x, offsetY: y}) => {
      if (drag && Math.hypot(x - drag.x, y - drag.y) < CLICK_TOLERANCE_PIXELS) onSelect(this.findNode(x, y));
    });
    this.canvas.addEventListener('lostpointercapture', () => drag = null);
    this.canvas.addEventListener('wheel', event => {
      event.preventDefault();
      this.zoomView(event.offsetX, event.offsetY, Math.exp(-event.deltaY / 500));
    }, {passive: false});
  }

  zoomView(x, y, factor) {
    this.scale *= factor;
    this.origin = {x: x + (this.origin.x - x) * factor, y: y + (this.origin.y - y) * factor};
    this.drawMesh();
  }

  focusNode(index) {
    const {x, y} = this.points[index];
    this.scale = Math.max(this.scale, LABEL_SCALE);
    this.origin = {
      x: this.canvas.clientWidth / 2 - x * this.scale,
      y: this.canvas.clientHeight / 2 - y * this.scale
    };
  }

  fitView() {
    const [horizontal, vertical] = ['x', 'y'].map(axis => {
      const values = Float64Array.from(this.points, point => point[axis]).sort();
      return {center: (values[0] + values.at(-1)) / 2, extent: (values.at(-1) - values[0]) * 1.04 + 3};
    });
    const {clientWidth: width, clientHeight: height} = this.canvas;
    this.scale = Math.min(width / horizontal.extent, height / vertical.extent);
    this.origin = {
      x: width / 2 - horizontal.center * this.scale,
      y: height / 2 - vertical.center * this.scale
    };
    this.drawMesh();
  }

  projectPoints() {
    return this.points.map(
        ({x, y}) => ({x: this.origin.x + x * this.scale, y: this.origin.y + y * this.scale}));
  }

  getNodeRadius() {
    return Math.max(1.6, Math.min(0.46 * this.scale, 9));
  }

  findNode(x, y) {
    const distances = this.projectPoints().map(point => Math.hypot(point.x - x, point.y - y));
    const limit = this.getNodeRadius() + CLICK_TOLERANCE_PIXELS;
    return distances.indexOf(distances.reduce((left, right) => Math.min(left, right), limit));
  }

  drawMesh() {
    const context = prepareCanvas(this.canvas);
    const points = this.projectPoints();
    const radius = this.getNodeRadius();
    context.fillStyle = MOVING_COLOR;
    this.timeline.nodes.forEach((node, index) => {
      if (node.locatorCount < 2) return;
      traceCircle(context, points[index], radius * 1.4 + 2);
      context.fill();
    });
    this.drawLinks(context, points);
    this.timeline.nodes.forEach(
        (node, index) => this.drawNode(context, node, points[index], radius, this.nodeColors?.[index]));
    this.drawDegradations(context, points, radius);
    this.drawLabels(context, points, radius);
    this.drawOutlines(context, points, radius + 1);
  }

  drawLinks(context, points) {
    context.save();
    this.links.forEach((link, index) => {
      const state = this.timeline.linkStates[index];
      const isRateLimited = link.rate_kbit > 0;
      context.setLineDash(state === 'link_up' ? [] : [4, 4]);
      context.strokeStyle = state === 'link_cut' ? FAILURE_COLOR : isRateLimited ? MUTED_COLOR : '#c3cad4';
      context.lineWidth = isRateLimited ? 2 : Math.min(1, 0.4 + this.scale / 20);
      drawLine(context, points[link.source], points[link.target]);
    });
    context.restore();
  }

  drawNode(context, node, {x, y}, radius, color) {
    if (node.process !== 'running') {
      context.strokeStyle = TEXT_COLOR;
      drawLine(context, {x: x - radius, y: y - radius}, {x: x + radius, y: y + radius});
      drawLine(context, {x: x - radius, y: y + radius}, {x: x + radius, y: y - radius});
      return;
    }
    traceCircle(context, {x, y}, radius);
    if (node.groups) {
      context.fillStyle = color ?? this.groupColors.get(node.groups[this.level - 1].id);
      context.fill();
    } else {
      context.strokeStyle = MUTED_COLOR;
      context.stroke();
    }
  }

  drawDegradations(context, points, radius) {
    context.save();
    context.strokeStyle = FAILURE_COLOR;
    context.lineWidth = 2.5;
    for (const index of this.degradedNodes) {
      traceCircle(context, points[index], radius + 3);
      context.stroke();
    }
    for (const {link, isGone} of this.degradedLinks) {
      context.setLineDash(isGone ? [4, 4] : []);
      drawLine(context, points[link.source], points[link.target]);
    }
    context.restore();
  }

  drawLabels(context, points, radius) {
    if (!this.labels || this.scale < LABEL_SCALE) return;
    const {clientWidth: width, clientHeight: height} = this.canvas;
    const visibleIndexes = [...points.keys()].filter(index => {
      const {x, y} = points[index];
      return x >= 0 && x <= width && y >= 0 && y <= height;
    });
    if (visibleIndexes.length > LABEL_LIMIT) return;
    context.fillStyle = TEXT_COLOR;
    context.textAlign = 'center';
    for (const index of visibleIndexes)
      context.fillText(this.labels[index], points[index].x, points[index].y + radius + 14);
  }

  /** Outlines the nodes that have a connectivity identity, and the selected node. */
  drawOutlines(context, points, radius) {
    context.strokeStyle = TEXT_COLOR;
    points.forEach(({x, y}, index) => {
      if (this.timeline.nodes[index].identityCount)
        context.strokeRect(x - radius, y - radius, 2 * radius, 2 * radius);
    });
    if (this.selectedNode < 0) return;
    context.lineWidth = 2.5;
    traceCircle(context, points[this.selectedNode], radius + 5);
    context.stroke();
  }
}
