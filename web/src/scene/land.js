// The world around the camera, built a cell at a time: finely near it, and coarsely far away.

import * as THREE from 'three';

import { CELL_M, cellShape } from './cell.js';
import { facets } from './shapes.js';
import { updraftMesh } from './updraft.js';

/** Up to each distance from a cell's middle, the size of its ground's facets. */
const DETAIL = [[150, 2], [420, 4], [Infinity, 8]];
const BUILD_MS_PER_FRAME = 5;

export class Land extends THREE.Group {
  #cells = new Map();
  #material = facets();
  #world;
  #rangeM;

  constructor(world, rangeM) {
    super();
    [this.#world, this.#rangeM] = [world, rangeM];
  }

  surround(eye) {
    const wanted = this.#wanted(eye);
    const keys = new Set(wanted.map((cell) => cell.key));
    for (const key of this.#cells.keys()) if (!keys.has(key)) this.#drop(key);
    // With nothing to show yet, one long frame looks better than a world that grows.
    const until = performance.now() + (this.#cells.size ? BUILD_MS_PER_FRAME : 600);
    for (const cell of wanted) {
      if (this.#cells.get(cell.key)?.facetM === cell.facetM || performance.now() > until) continue;
      this.#drop(cell.key);
      this.#build(cell);
    }
  }

  /** Nearest first. */
  #wanted(eye) {
    const reach = Math.ceil(this.#rangeM / CELL_M) + 1;
    const cells = [];
    for (let east = -reach; east <= reach; east++) {
      for (let south = -reach; south <= reach; south++) {
        const [x, z] = [Math.floor(eye.x / CELL_M) + east, Math.floor(eye.z / CELL_M) + south].map((it) => it * CELL_M);
        const away = Math.hypot(x + CELL_M / 2 - eye.x, z + CELL_M / 2 - eye.z);
        const [, facetM] = DETAIL.find(([within]) => away < within);
        if (away < this.#rangeM + CELL_M) cells.push({ key: `${x} ${z}`, x, z, away, facetM });
      }
    }
    return cells.sort((a, b) => a.away - b.away);
  }

  #build({ key, x, z, facetM }) {
    const { islands, updrafts } = this.#world.sky(x, z);
    const solid = new THREE.Mesh(cellShape(this.#world, { x, z, facetM, islands }), this.#material);
    solid.position.set(x, 0, z);
    solid.castShadow = solid.receiveShadow = true;
    const meshes = [solid, ...(facetM < 8 ? updrafts.map(updraftMesh) : [])];
    this.add(...meshes);
    this.#cells.set(key, { facetM, meshes });
  }

  #drop(key) {
    for (const mesh of this.#cells.get(key)?.meshes ?? []) mesh.removeFromParent().geometry.dispose();
    this.#cells.delete(key);
  }
}
