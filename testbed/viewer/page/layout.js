// A deterministic graph layout in near-linear time. One unit is the distance between two packed nodes.
//
// Each node and its leaves form a disc. The discs are positioned by stress minimization over the edges and
// the shortest paths to a few pivots, and then moved apart where they overlap.

const PIVOT_COUNT = 40;
const STRESS_ITERATION_COUNT = 40;
const SEPARATION_ITERATION_COUNT = 60;
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

/** Returns the radius of a disc that holds `nodeCount` packed nodes. */
function getPackedRadius(nodeCount) {
  return 0.62 * Math.sqrt(nodeCount);
}

/** Returns point `index` of a spiral that fills a disc evenly. */
function getSpiralPoint(index) {
  const radius = index === 0 ? 0 : getPackedRadius(index + 2);
  return {x: radius * Math.cos(index * GOLDEN_ANGLE), y: radius * Math.sin(index * GOLDEN_ANGLE)};
}

function listNeighbors(nodeCount, links) {
  const neighbors = Array.from({length: nodeCount}, () => []);
  for (const {source, target} of links) {
    neighbors[source].push(target);
    neighbors[target].push(source);
  }
  return neighbors;
}

/** Returns, for each node, the array of the nodes in its connected component. */
function findComponents(neighbors) {
  const components = new Array(neighbors.length);
  neighbors.forEach((_, root) => {
    if (components[root]) return;
    const members = components[root] = [root];
    for (const member of members) {
      for (const neighbor of neighbors[member]) {
        if (components[neighbor]) continue;
        components[neighbor] = members;
        members.push(neighbor);
      }
    }
  });
  return components;
}

/** Returns a connected graph of discs `{node, leaves, radius, edges: [{peer, length}], x, y}`. */
function buildDiscs(nodeCount, links) {
  const neighbors = listNeighbors(nodeCount, links);
  const isLeaf = node => neighbors[node].length === 1 && neighbors[neighbors[node][0]].length > 2;
  const discs = new Map();
  neighbors.forEach((adjacentNodes, node) => {
    if (isLeaf(node)) return;
    const leaves = adjacentNodes.filter(isLeaf);
    const radius = leaves.length ? getPackedRadius(leaves.length + 2) + 0.8 : 0.6;
    discs.set(node, {node, leaves, radius, edges: [], distance: 0, ...getSpiralPoint(discs.size)});
  });
  const addEdge = (source, target, gap) => {
    const length = source.radius + target.radius + gap;
    source.edges.push({peer: target, length});
    target.edges.push({peer: source, length});
  };

  // A link between two initial islands is long, so that the islands are drawn apart.
  const islands = findComponents(listNeighbors(nodeCount, links.filter(link => link.up)));
  for (const {source, target} of links) {
    if (isLeaf(source) || isLeaf(target)) continue;
    const degree =
        Math.max(...[source, target].map(node => neighbors[node].length - discs.get(node).leaves.length));
    const islandSize =
        islands[source] === islands[target] ? 0 : Math.min(islands[source].length, islands[target].length);
    addEdge(discs.get(source), discs.get(target), getPackedRadius(degree) + 4 * getPackedRadius(islandSize));
  }

  // Undrawn edges join the components, so that every distance is finite.
  const [largest, ...others] =
      [...new Set(findComponents(neighbors))].sort((left, right) => right.length - left.length);
  const getRootDisc = members => discs.get(members.find(node => !isLeaf(node)));
  for (const members of others)
    addEdge(getRootDisc(largest), getRootDisc(members), 3 * getPackedRadius(nodeCount));
  return [...discs.values()];
}

/** Returns the length of the shortest path from `pivot` to each disc. */
function measureDistances(discs, pivot) {
  for (const disc of discs) disc.distance = disc === pivot ? 0 : Infinity;
  const queue = new Set([pivot]);
  for (const disc of queue) {
    queue.delete(disc);
    for (const {peer, length} of disc.edges) {
      if (disc.distance + length >= peer.distance) continue;
      peer.distance = disc.distance + length;
      queue.add(peer);
    }
  }
  return discs.map(disc => disc.distance);
}

/** Moves `disc` by the share `weight` of the difference between its distance to `anchor` and `length`. */
function adjustDistance(disc, anchor, length, weight) {
  const deltaX = disc.x - anchor.x || 1e-3;
  const deltaY = disc.y - anchor.y || 1e-3;
  const factor = weight * (length / Math.sqrt(deltaX * deltaX + deltaY * deltaY) - 1);
  disc.x += factor * deltaX;
  disc.y += factor * deltaY;
}

function minimizeStress(discs) {
  const stride = Math.ceil(discs.length / PIVOT_COUNT);
  const pivots = discs.filter((_, index) => index % stride === 0)
                     .map(pivot => ({pivot, distances: measureDistances(discs, pivot)}));
  for (let iteration = 0; iteration < STRESS_ITERATION_COUNT; ++iteration) {
    const weight = 0.01 ** (iteration / STRESS_ITERATION_COUNT);
    for (const {pivot, distances} of pivots) {
      discs.forEach((disc, index) => adjustDistance(disc, pivot, distances[index], weight));
    }
    for (const disc of discs) {
      for (const {peer, length} of disc.edges) adjustDistance(disc, peer, length, Math.min(0.5, 20 * weight));
    }
  }
}

/** Moves overlapping discs apart, the smaller one further. A sweep along x finds the pairs. */
function separateDiscs(discs) {
  const sorted = [...discs];
  for (let iteration = 0; iteration < SEPARATION_ITERATION_COUNT; ++iteration) {
    sorted.sort((left, right) => (left.x - left.radius) - (right.x - right.radius));
    sorted.forEach((disc, index) => {
      for (let otherIndex = index + 1; otherIndex < sorted.length; ++otherIndex) {
        const other = sorted[otherIndex];
        const length = disc.radius + other.radius;
        if (other.x - disc.x > length) break;
        if ((other.x - disc.x) ** 2 + (other.y - disc.y) ** 2 >= length * length) continue;
        adjustDistance(disc, other, length, (other.radius / length) ** 2);
        adjustDistance(other, disc, length, 1);
      }
    });
  }
}

/** Rotates the discs so that their principal axis is horizontal, as screens are. */
function alignDiscs(discs) {
  const getMean = getValue => discs.reduce((sum, disc) => sum + getValue(disc), 0) / discs.length;
  const centerX = getMean(disc => disc.x);
  const centerY = getMean(disc => disc.y);
  const covariance = getMean(({x, y}) => (x - centerX) * (y - centerY));
  const angle = Math.atan2(2 * covariance, getMean(({x, y}) => (x - centerX) ** 2 - (y - centerY) ** 2)) / 2;
  for (const disc of discs) {
    const {x, y} = disc;
    disc.x = x * Math.cos(angle) + y * Math.sin(angle);
    disc.y = y * Math.cos(angle) - x * Math.sin(angle);
  }
}

/** Returns `{x, y}` for each node. Leaves with adjacent `sortKeys` share a sector of their disc. */
function computeLayout(links, sortKeys) {
  const discs = buildDiscs(sortKeys.length, links);
  minimizeStress(discs);
  alignDiscs(discs);
  separateDiscs(discs);

  const points = new Array(sortKeys.length);
  for (const {node, leaves, x, y} of discs) {
    points[node] = {x, y};
    const offsets = leaves.map((_, index) => getSpiralPoint(index + 1));
    offsets.sort((left, right) => Math.atan2(left.y, left.x) - Math.atan2(right.y, right.x));
    leaves.sort((left, right) => sortKeys[left].localeCompare(sortKeys[right]));
    leaves.forEach((leaf, index) => points[leaf] = {x: x + offsets[index].x, y: y + offsets[index].y});
  }
  return points;
}

/**
 * Returns `{x, y}` for each node, with north at the top. `locations` has `{latitude, longitude}` or nothing
 * for each. The nodes without one surround the nearest node that has one, and so do those that share one.
 */
function computeMapLayout(links, locations) {
  const queue = [...locations.keys()].filter(node => locations[node]);
  const getMedian = values => Float64Array.from(values).sort()[values.length >> 1];
  const [latitude, longitude] =
      ['latitude', 'longitude'].map(name => getMedian(queue.map(node => locations[node][name])));
  const anchors =
      new Map(queue.map(node => [node, {
                          x: (locations[node].longitude - longitude) * Math.cos(latitude * Math.PI / 180),
                          y: latitude - locations[node].latitude
                        }]));
  const distances = [...anchors.values()].map(({x, y}) => Math.hypot(x, y)).filter(Boolean);
  const scale = 3 * getPackedRadius(locations.length) / (getMedian(distances) ?? 1);

  const neighbors = listNeighbors(locations.length, links);
  for (const node of queue) {
    for (const neighbor of neighbors[node]) {
      if (anchors.has(neighbor)) continue;
      anchors.set(neighbor, anchors.get(node));
      queue.push(neighbor);
    }
  }
  const nodeCounts = new Map();
  const points = new Array(locations.length);
  for (const node of new Set([...queue, ...locations.keys()])) {
    const {x, y} = anchors.get(node) ?? {x: 0, y: 0};
    const index = nodeCounts.get(`${x} ${y}`) ?? 0;
    nodeCounts.set(`${x} ${y}`, index + 1);
    const offset = getSpiralPoint(index);
    points[node] = {x: x * scale + offset.x, y: y * scale + offset.y};
  }
  return points;
}
