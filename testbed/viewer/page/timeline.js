// The state of every node and link at one time, computed from the changes that MeshHistory recorded.

const NETWORK_LEVEL = 6;

class Timeline {
  constructor(data) {
    this.history = data.history;
    this.endTime = data.end_time;
    this.nodes = new Array(data.node_ids.length);
    /** The name of the last operation on each link. */
    this.linkStates = new Array(data.links.length);
    this.resetState();
    this.seekTime(0);
  }

  /** Nodes need no reset, because the history starts with a change for each of them. */
  resetState() {
    this.time = 0;
    this.nodeCursor = 0;
    this.linkCursor = 0;
    this.linkStates.fill('link_up');
  }

  seekTime(time) {
    if (time < this.time) this.resetState();
    this.time = Math.max(0, Math.min(time, this.endTime));
    const {node_changes: nodeChanges, link_changes: linkChanges, group_paths: groupPaths} = this.history;
    while (this.nodeCursor < nodeChanges.length && nodeChanges[this.nodeCursor][0] <= this.time) {
      const [, node, process, locator, pathIndex, locatorCount, identityCount] =
          nodeChanges[this.nodeCursor++];
      this.nodes[node] = {process, locator, groups: groupPaths[pathIndex], locatorCount, identityCount};
    }
    while (this.linkCursor < linkChanges.length && linkChanges[this.linkCursor][0] <= this.time) {
      const [, link, state] = linkChanges[this.linkCursor++];
      this.linkStates[link] = state;
    }
  }

  findNextChangeTime() {
    const changes = [this.history.node_changes[this.nodeCursor], this.history.link_changes[this.linkCursor]];
    return Math.min(...changes.map(change => change ? change[0] : this.endTime));
  }

  findPreviousChangeTime() {
    const changes = [this.history.node_changes, this.history.link_changes].map(
        list => list.findLast(([time]) => time < this.time));
    return Math.max(...changes.map(change => change ? change[0] : 0));
  }

  /** Returns `{id, prefix, nodeCount}` for each group of running nodes at `level`, largest first. */
  listGroups(level) {
    const pathCounts = new Map();
    for (const {process, groups} of this.nodes) {
      if (groups && process === 'running') pathCounts.set(groups, (pathCounts.get(groups) || 0) + 1);
    }
    const groups = new Map();
    for (const [path, nodeCount] of pathCounts) {
      const {id, prefix} = path[level - 1];
      if (!groups.has(id + prefix)) groups.set(id + prefix, {id, prefix, nodeCount: 0});
      groups.get(id + prefix).nodeCount += nodeCount;
    }
    return [...groups.values()].sort((left, right) => right.nodeCount - left.nodeCount);
  }

  /** Returns, for each bin, the largest number of nodes that held several locators at once. */
  countMovingNodes(binWidth, binCount) {
    const changes = this.history.node_changes;
    const movingNodes = new Set();
    let cursor = 0;
    return Array.from({length: binCount}, (_, bin) => {
      let peakCount = movingNodes.size;
      while (cursor < changes.length && changes[cursor][0] < (bin + 1) * binWidth) {
        const [, node, , , , locatorCount] = changes[cursor++];
        if (locatorCount > 1) {
          movingNodes.add(node);
        } else {
          movingNodes.delete(node);
        }
        peakCount = Math.max(peakCount, movingNodes.size);
      }
      return peakCount;
    });
  }
}
