// A bar plot over the whole run, with a cursor at the current time.

class Plot {
  /** `values` has one element per bin. `onSeek` receives the time of a click. */
  constructor({id, title, unit, color, values}, data, onSeek) {
    Object.assign(this, {unit, color, values, data});
    this.peakValue = Math.max(...values);
    this.readout = createElement('span', {className: 'muted'});
    this.canvas = createElement('canvas', {role: 'img', ariaLabel: title});
    this.canvas.addEventListener(
        'click', event => onSeek(event.offsetX / this.canvas.clientWidth * data.end_time));
    this.element =
        createElement('figure', {id}, createElement('figcaption', {}, title, this.readout), this.canvas);
  }

  drawPlot(time) {
    const {bin_width: binWidth, end_time: endTime, operations} = this.data;
    const currentValue = this.values[Math.min(Math.floor(time / binWidth), this.values.length - 1)];
    this.readout.textContent =
        `now ${formatValue(currentValue)}${this.unit}, peak ${formatValue(this.peakValue)}${this.unit}`;

    const context = prepareCanvas(this.canvas);
    const {clientWidth: width, clientHeight: height} = this.canvas;
    const pixelsPerSecond = (width - 1) / (endTime || 1);
    context.fillStyle = '#d9dee6';
    context.fillRect(0, height - 1, width, 1);
    for (const operation of operations) context.fillRect(operation.time * pixelsPerSecond, 0, 1, height);
    context.fillStyle = this.color;
    const barWidth = binWidth * pixelsPerSecond;
    this.values.forEach((value, bin) => {
      if (value > 0)
        context.fillRect(bin * barWidth, height, barWidth, -Math.max(1, value / this.peakValue * height));
    });
    context.fillStyle = TEXT_COLOR;
    context.fillRect(time * pixelsPerSecond, 0, 1.5, height);
  }
}

/** Returns the description of each plot that the run has data for. */
function listPlotSeries(data, timeline) {
  const series = [{
    id: 'moving-plot',
    title: `Moving nodes, maximum per ${data.bin_width} s`,
    unit: '',
    color: '#e9a820',
    values: timeline.countMovingNodes(data.bin_width, data.sent_packets.length),
  }];
  if (data.sent_packets.some(count => count > 0)) {
    series.push({
      id: 'loss-plot',
      title: `Packet loss of all flows per ${data.bin_width} s, outages included`,
      unit: '%',
      color: FAILURE_COLOR,
      values: data.sent_packets.map((count, bin) => count && 100 * data.lost_packets[bin] / count),
    });
  }
  if (data.bridge) {
    const {link, source_bytes: sourceBytes, target_bytes: targetBytes} = data.bridge;
    const rateKbit = data.links[link].rate_kbit;
    const capacityBytes = rateKbit * 1000 / 8 * data.bin_width;
    series.push({
      id: 'bridge-plot',
      title: `Control load of bridge ${formatLink(data, link)} (${rateKbit} kbit/s) ` +
          `per ${data.bin_width} s, busier direction`,
      unit: '%',
      color: ACCENT_COLOR,
      values: sourceBytes.map((count, bin) => 100 * Math.max(count, targetBytes[bin]) / capacityBytes),
    });
  }
  return series;
}
