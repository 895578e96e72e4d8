// The page's end of the client's thread: what it last reported, and poses in between its ticks.
// `index.d.ts` describes each public member.

import { Track } from './track.js';

/** Frames fall between ticks. Drawing this far back leaves a tick on either side. */
const DRAW_BEHIND_MS = 16;

/** The same, for the other players and the figures, which the thread reports less often. */
const NEIGHBOURS_BEHIND_MS = 32;

const RETRY_TICKET_AFTER_MS = 1000;
/** A client that plays is in no hurry, and a failing backend must not be asked by all of them each second. */
const RETRY_IN_PLAY_AFTER_MS = 5000;
/** A request on a dead connection may never end. */
const TICKET_WITHIN_MS = 10_000;

/** The thread would read a relative URL from its own script's. */
const absolute = (url) => (url === undefined ? url : new URL(url, document.baseURI).href);

/** The tracks of just those who have `poses`, each with its pose added. */
function extended(tracks, at, poses) {
  const kept = new Map(poses.map(([id]) => [id, tracks.get(id) ?? new Track()]));
  for (const [id, pose] of poses) kept.get(id).add(at, pose);
  return kept;
}

function drawn(tracks, now) {
  const at = now - NEIGHBOURS_BEHIND_MS;
  return Array.from(tracks, ([id, track]) => [id, track.at(at)]);
}

export class Client {
  #worker = new Worker(new URL('./worker.js', import.meta.url), { type: 'module' });
  #predicted = new Track();
  #confirmed = new Track();
  #neighbours = new Map();
  #figures = new Map();
  /**
   * How far the page's clock is ahead of the thread's, by the message that came fastest. Their `timeOrigin`s cannot
   * tell: each is a date, which may have jumped between the two starts.
   */
  #aheadMs = Infinity;
  #progressAt = Infinity;
  #ticket;
  #renewAt = 0;
  latest = { status: 'joining' };
  longestPauseMs = 0;
  onsnapshot = null;

  constructor({ game, worldFile, ticket, transport }) {
    this.#ticket = ticket;
    const isRunning = new Promise((resolve, reject) => {
      this.#worker.onerror = ({ message = "cannot load the client's thread" }) => reject(new Error(message));
      this.#worker.onmessage = ({ data }) => {
        if (data.hasStarted) return resolve();
        this.#aheadMs = Math.min(this.#aheadMs, performance.now() - data.sentAt);
        if (data.snapshot) this.#take(data.snapshot);
        else this.#see(data);
      };
    });
    const join = async () => {
      const first = await ticket();
      this.#worker.postMessage(['join', { game: absolute(game), worldFile: absolute(worldFile), ticket: first, transport }]);
      return first;
    };
    this.started = Promise.all([join(), isRunning]).then(([first]) => first);
  }

  steer(controls) {
    this.#tell('steer', controls);
  }

  setSendRate(hz) {
    this.#tell('setSendRate', hz);
  }

  setViewRate(hz) {
    this.#tell('setViewRate', hz);
  }

  degradeLink(profile) {
    this.#tell('degradeLink', profile);
  }

  rush(inputs, overrides) {
    this.#tell('rush', { inputs, overrides });
  }

  leave() {
    this.#tell('leave');
  }

  poses() {
    const at = this.#threadNow() - DRAW_BEHIND_MS;
    return { predicted: this.#predicted.at(at), confirmed: this.#confirmed.at(at) };
  }

  neighbours() {
    return drawn(this.#neighbours, this.#threadNow());
  }

  figures() {
    return drawn(this.#figures, this.#threadNow());
  }

  /** The tracks are dated by this clock. */
  #threadNow() {
    return performance.now() - this.#aheadMs;
  }

  /** Calls one of the handlers in `worker.js`, once that has joined. */
  #tell(name, argument) {
    this.started.then(() => this.#worker.postMessage([name, argument]));
  }

  #see({ sentAt, neighbours, figures }) {
    this.#neighbours = extended(this.#neighbours, sentAt, neighbours);
    this.#figures = extended(this.#figures, sentAt, figures);
  }

  #take(snapshot) {
    const { at, predicted, confirmed, drawn_m } = snapshot;
    if (confirmed) {
      this.#predicted.add(at, { ...predicted, position_m: drawn_m });
      this.#confirmed.add(at, confirmed);
      this.longestPauseMs = Math.max(this.longestPauseMs, at - this.#progressAt);
      if (confirmed.tick !== this.latest.confirmed?.tick) this.#progressAt = at;
    }
    snapshot.at = performance.timeOrigin + (at + this.#aheadMs);
    this.latest = snapshot;
    if (snapshot.needs_ticket && performance.now() >= this.#renewAt) this.#renew();
    this.onsnapshot?.(snapshot);
  }

  async #renew() {
    this.#renewAt = performance.now() + TICKET_WITHIN_MS;
    try {
      this.#tell('renew', await this.#ticket());
    } catch (error) {
      console.warn('Surefoot could not get a fresh ticket, and will ask again.', error);
    }
    this.#renewAt = performance.now() + (this.latest.status === 'playing' ? RETRY_IN_PLAY_AFTER_MS : RETRY_TICKET_AFTER_MS);
  }
}
