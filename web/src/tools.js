// The sliders and buttons by which a visitor tries to break things, and what the page says of it.

import * as backend from './backend.js';
import { $, toast } from './hud.js';

const SPRINT = 2;
const HACK_INPUTS = 150;
const HACK_MS = 500;
const FAILOVER_MS = 2000;
const TAKEOVER_WITHIN_MS = 15_000;

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function demandPlay(client) {
  const maySoonPlay = () => ['joining', 'searching'].includes(client.latest.status);
  for (const end = performance.now() + FAILOVER_MS; maySoonPlay() && performance.now() < end; ) await sleep(50);
  const { status } = client.latest;
  if (status === 'playing') return;
  const error = new Error(`You are not playing: the status is "${status}". ${maySoonPlay() ? 'Wait for a server' : 'Reload the page'}.`);
  throw Object.assign(error, { holds: () => client.latest.status !== 'playing' });
}

async function knock({ session, controls }) {
  const bearing = (controls.yaw * Math.PI) / 180;
  await backend.command(session, { impulse: { x: -18 * Math.sin(bearing), y: 11, z: 18 * Math.cos(bearing) } });
  toast('Knocked back by the server', 'Your client could not predict that. It rolls back, replays your inputs and eases the difference out.');
}

async function sky({ session, client }) {
  const [x, , z] = client.latest.predicted.position_m;
  await backend.command(session, { teleport: { x, y: 300, z } });
  toast('Hold Space to glide', 'W flies forward, and looking down dives. The swirling columns lift you. Land on an island!');
}

async function hack({ client }) {
  const before = client.latest;
  client.rush(HACK_INPUTS, { forward: 1, buttons: SPRINT });
  toast('Sending inputs at three times the rate…');
  await sleep(HACK_MS);
  const after = client.latest;
  const [made, stepped] = ['predicted', 'confirmed'].map((pose) => after[pose].tick - before[pose].tick);
  if (stepped === 0) throw new Error('No server answered meanwhile. Try again.');
  toast(
    'The server did not fall for it',
    `In ${(after.at - before.at).toFixed(0)} ms you made ${made} inputs. It stepped ${stepped}: one for each 10 ms, and the little credit that you had saved. The ghost is where you really are, so you wait for it.`,
  );
  await sleep(2500);
}

async function kill({ session, client }) {
  toast('Killing your server…', 'If the last one is not back yet, this waits for it.');
  const killed = await backend.killOwner(session);
  // The backend may have waited for many seconds, and what happened meanwhile is not the kill's doing.
  const before = client.latest;
  client.longestPauseMs = 0;
  toast(`Killed server ${killed} with SIGKILL`, 'Keep moving.');
  const deadline = performance.now() + TAKEOVER_WITHIN_MS;
  const wait = async () => {
    if (performance.now() > deadline) await demandPlay(client);
    await sleep(100);
  };
  let owner;
  do {
    await wait();
    ({ owner } = await backend.locate(session));
  } while (!owner || owner.server === killed);
  const { tick } = client.latest.confirmed;
  while (client.latest.confirmed.tick === tick || client.latest.status !== 'playing') await wait();
  const corrections = client.latest.corrections - before.corrections;
  toast(
    `Server ${killed} is dead. Server ${owner.server} took over`,
    `States paused for ${client.longestPauseMs.toFixed(0)} ms, with ${corrections} correction${corrections === 1 ? '' : 's'}. Server ${killed} restarts in a few seconds.`,
  );
}

function setLinkProfile(client) {
  const [lagMs, percent] = [$('lag').valueAsNumber, $('loss').valueAsNumber];
  [$('lag-shown').value, $('loss-shown').value] = [`${lagMs} ms`, `${percent}% each way`];
  client.degradeLink({ lagMs, loss: percent / 100 });
}

export const isPredicting = () => $('prediction').checked;

/** `game` has the `session`, the `client` and the `controls`. */
export function wireTools(game, isLocal) {
  $('kill').hidden = $('dashboard').hidden = !isLocal;
  for (const [id, act] of Object.entries({ knock, sky, hack, kill })) {
    $(id).onclick = async () => {
      $(id).disabled = true;
      try {
        await demandPlay(game.client);
        await act(game);
      } catch (error) {
        toast('That did not work', error.message, error.holds);
      }
      $(id).disabled = false;
    };
  }
  for (const slider of [$('lag'), $('loss')]) {
    slider.oninput = () => setLinkProfile(game.client);
    slider.onpointerup = () => slider.blur();
  }
  setLinkProfile(game.client);
  $('prediction').onchange = () => {
    if (!isPredicting()) toast('Prediction is off', 'You see only what the server has saved. Add some lag to feel it.');
  };
  addEventListener('keydown', ({ code, repeat, ctrlKey, metaKey, altKey }) => {
    if (repeat || ctrlKey || metaKey || altKey) return;
    document.querySelector(`[data-key="${code}"]:not([hidden])`)?.click();
  });
}
