// The game's world on the page's own thread, so that drawing can ask it questions.

import { Module, download } from './module.js';

export class World {
  #module;

  static async load({ game, seed, worldFile }) {
    const [wasm, file] = await Promise.all([download(game), download(worldFile)]);
    const world = new World();
    world.#module = await Module.from(wasm);
    world.#module.call({ load: { seed: `${seed}` } }, file);
    return world;
  }

  query(question = null) {
    return this.#module.call({ query: question }).value;
  }
}
