// Asks for the figures once a second, and for the admin token if they are refused.

import { rates } from './rates.js';
import { $, show, showTrouble } from './view.js';

const EVERY_MS = 1000;
const HISTORY = 120;
/** Two servers' records of one failover are this close in time. */
const SAME_FAILOVER_MS = 2000;

const history = [];
let failovers = [];
let before;

function askForToken(wasWrong) {
  [$('login').hidden, document.querySelector('main').hidden] = [false, true];
  $('login-error').textContent = wasWrong ? 'That token was refused.' : '';
  showTrouble('Locked', 'warn');
  $('token').focus();
  return new Promise((resolve) => {
    $('login').onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.token = encodeURIComponent($('token').value.trim());
      [$('token').value, $('login').hidden] = ['', true];
      resolve();
    };
  });
}

async function refresh() {
  const { token } = sessionStorage;
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch('dashboard/figures', { headers, signal: AbortSignal.timeout(5000) });
  if (response.status === 401) return askForToken(token).then(refresh);
  if (!response.ok) throw new Error((await response.json()).error);
  const now = { ...(await response.json()), at: performance.now() };

  // A server forgets its failovers when it restarts, and each measures them a little differently.
  // So the first record of one stands, unless a later one has more of its shards.
  const isSame = (a, b) => a.from === b.from && Math.abs(a.at_unix_ms - b.at_unix_ms) < SAME_FAILOVER_MS;
  const news = now.status.failovers.filter((it) => !failovers.some((old) => isSame(it, old) && old.shards >= it.shards));
  const older = failovers.filter((old) => !news.some((it) => isSame(it, old)));
  failovers = [...older, ...news].sort((a, b) => b.at_unix_ms - a.at_unix_ms).slice(0, 8);

  if (history.push(rates(before, now)) > HISTORY) history.shift();
  before = now;
  show(now.status, history, failovers);
}

for (;;) {
  await refresh().catch((error) => showTrouble(`No answer (${error.message}). Any other server has this page too`, 'bad'));
  await new Promise((resolve) => setTimeout(resolve, EVERY_MS));
}
