// The figures over the game: the connection, the player's body, and passing messages.

import { distance } from './geometry.js';

const UPDATE_EVERY_MS = 100;
const HISTORY = 130;
const RECENT_TENTHS = 50;
const TOAST_MS = 8000;

export const $ = (id) => document.getElementById(id);

function show(id, text, className = '') {
  if ($(id).textContent !== text) Object.assign($(id), { textContent: text, className });
}

/** Messages that stay for as long as they hold, by their subject. They go before a passing one. */
const troubles = new Map();
let passing, passingTimer;

function showMessage() {
  const [box, message] = [$('toast'), [...troubles.values()].at(-1) ?? passing];
  box.hidden = !message;
  if (message) [box.firstChild.textContent, box.lastChild.textContent] = message;
}

/** It goes after some seconds, or as soon as it no longer `holds`. */
export function toast(title, detail = '', holds = () => true) {
  const endsAt = performance.now() + TOAST_MS;
  passing = [title, detail];
  clearInterval(passingTimer);
  passingTimer = setInterval(() => {
    if (performance.now() < endsAt && holds()) return;
    clearInterval(passingTimer);
    passing = undefined;
    showMessage();
  }, UPDATE_EVERY_MS);
  showMessage();
}

/** Without a title, that trouble is over. */
export function setTrouble(subject, title, detail) {
  if (title) troubles.set(subject, [title, detail]);
  else troubles.delete(subject);
  showMessage();
}

export class Hud {
  /** For each tenth of a second: the most inputs `unsaved`, and `corrected_m` so far. */
  #history = [];
  #losses = 0;

  constructor(client) {
    client.onsnapshot = (snapshot) => snapshot.confirmed && this.#remember(snapshot);
    setInterval(() => this.#update(client.latest, client.neighbours().length), UPDATE_EVERY_MS);
  }

  showLocation({ shard, owner }) {
    show('owner', owner ? `server ${owner.server} · shard ${shard}` : 'none yet');
  }

  #remember({ at, predicted, confirmed, corrected_m }) {
    const [history, tenth, unsaved] = [this.#history, Math.floor(at / 100), predicted.tick - confirmed.tick];
    const same = history.at(-1)?.tenth >= tenth ? history.pop() : { tenth, unsaved };
    history.push({ ...same, unsaved: Math.max(same.unsaved, unsaved), corrected_m });
    if (history.length > HISTORY) history.shift();
  }

  #update(latest, near) {
    const history = this.#history;
    const { status, predicted, confirmed, round_trip_ms, transport, corrected_m } = latest;
    const speed = status === 'playing' && latest.time_percent < 100 ? `overloaded: ${latest.time_percent}% speed` : status;
    show('status', latest.needs_update ? 'patched: reload the page' : speed, `pill ${status}`);
    show('transport', transport ?? 'connecting');
    this.#showLosses(latest.progress_losses ?? 0);
    if (!history.length || !predicted) return;
    const correction = corrected_m - history.slice(-RECENT_TENTHS)[0].corrected_m;

    show('round-trip', round_trip_ms === null ? '–' : `${round_trip_ms.toFixed(round_trip_ms < 10 ? 1 : 0)} ms`);
    show('correction', correction ? `${correction.toFixed(3)} m` : '0 m', correction ? 'bad' : 'good');
    show('ghost', `${distance(predicted.position_m, confirmed.position_m).toFixed(2)} m behind`);
    show('near', `${near}`);
    this.#showBody(predicted);
    this.#drawChart(history);
  }

  /** The count stays on show, since whoever erased the world was looking at a terminal just then. */
  #showLosses(losses) {
    if (losses === this.#losses) return;
    this.#losses = losses;
    toast('Saved progress was lost', 'The world was erased or put back, and your player with it.');
    show('losses', losses === 1 ? 'once' : `${losses} times`, 'bad');
    $('losses').hidden = $('losses').previousElementSibling.hidden = false;
  }

  #showBody({ mode, velocity_m_s, position_m, stamina, record }) {
    const speed = Math.hypot(...velocity_m_s);
    const islands = `${record.islands} island${record.islands === 1 ? '' : 's'} found`;
    show('mode', mode === 'running' && speed < 0.1 ? 'standing' : mode);
    show('travel', `${speed.toFixed(0)} m/s · ${position_m[1].toFixed(0)} m up · ${islands}`);
    $('stamina').firstChild.style.scale = `${stamina} 1`;
  }

  /** A bar a sample, on a square-root scale up to the 200 inputs that a client may run ahead. */
  #drawChart(history) {
    const { width, height } = $('chart');
    const pen = $('chart').getContext('2d');
    const bar = width / HISTORY;
    pen.clearRect(0, 0, width, height);
    history.forEach(({ unsaved, corrected_m }, index, all) => {
      const corrected = corrected_m > all[index - 1]?.corrected_m;
      const top = corrected ? 0 : height * (1 - Math.sqrt(Math.max(unsaved, 1) / 200));
      pen.fillStyle = corrected ? '#ff7b72' : '#6fe3a5';
      pen.fillRect(width - (all.length - index) * bar, top, bar - 1, height);
    });
  }
}
