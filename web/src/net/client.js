// The page's end of the client's thread: what it last reported, and poses in between its ticks.

import { Track } from '../track.js';

/** Frames fall between ticks. Drawing this far back leaves a tick on either side. */
const DRAW_BEHIND_MS = 16;

/** The same, for the other players, whom the thread reports less often. */
const NEIGHBOURS_BEHIND_MS = 32;

export const HISTORY = 130;

const sharedNow = () => performance.timeOrigin + performance.now();

export class Client {
  #worker = new Worker(new URL('worker.js', import.meta.url), { type: 'module' });
  #predicted = new Track();
  #confirmed = new Track();
  #neighbours = new Map();
  /** The newest of the wasm `Player`'s snapshots. */
  latest = { status: 'joining' };
  /** The longest wait for a newer saved state, since this was last set to 0. */
  longestPauseMs = 0;
  /** For each tenth of a second: the most inputs `unsaved`, and `corrected_m` so far. */
  history = [];
  #progressAt = Infinity;

  constructor() {
    this.#worker.onmessage = ({ data }) => (data.neighbours ? this.#see(data) : this.#take(data));
  }

  /** Calls one of the handlers in `worker.js`. */
  tell(name, argument) {
    this.#worker.postMessage([name, argument]);
  }

  /** The `predicted` and `confirmed` poses to draw now, once there are any. */
  poses() {
    const at = sharedNow() - DRAW_BEHIND_MS;
    return { predicted: this.#predicted.at(at), confirmed: this.#confirmed.at(at) };
  }

  /** Each `[session, pose]` of the other players, to draw now. */
  neighbours() {
    const at = sharedNow() - NEIGHBOURS_BEHIND_MS;
    return Array.from(this.#neighbours, ([session, track]) => [session, track.at(at)]);
  }

  #see({ at, neighbours }) {
    this.#neighbours = new Map(neighbours.map(([session]) => [session, this.#neighbours.get(session) ?? new Track()]));
    for (const [session, pose] of neighbours) this.#neighbours.get(session).add(at, pose);
  }

  #take(snapshot) {
    const { at, predicted, confirmed, drawn_m } = snapshot;
    if (confirmed) {
      this.#predicted.add(at, { ...predicted, position_m: drawn_m });
      this.#confirmed.add(at, confirmed);
      this.longestPauseMs = Math.max(this.longestPauseMs, at - this.#progressAt);
      if (confirmed.tick !== this.latest.confirmed?.tick) this.#progressAt = at;
      this.#remember(Math.floor(at / 100), predicted.tick - confirmed.tick, snapshot.corrected_m);
    }
    this.latest = snapshot;
  }

  #remember(tenth, unsaved, corrected_m) {
    const same = this.history.at(-1)?.tenth >= tenth ? this.history.pop() : { tenth, unsaved };
    this.history.push({ ...same, unsaved: Math.max(same.unsaved, unsaved), corrected_m });
    if (this.history.length > HISTORY) this.history.shift();
  }
}
