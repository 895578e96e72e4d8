// What these tests share: running commands, and killing the server of a client that is playing.

import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';

import { until } from '../../web/tests/rig.js';

export { built, target } from '../../web/tests/built.js';
export { firstPort, openTab, startBrowser, startCluster, until } from '../../web/tests/rig.js';

export const root = fileURLToPath(new URL('../..', import.meta.url));

/** Where `cargo xtask test` left its builds. */
export function sdk(path) {
  assert.ok(process.env.SDK, 'run these tests with `cargo xtask test`');
  return join(process.env.SDK, path);
}

/** Runs a shell script that must succeed, from the repository's root, and gives what it printed. */
export async function sh(script, options = {}) {
  const ran = promisify(execFile)('sh', ['-e', '-c', script], { cwd: root, maxBuffer: Infinity, ...options });
  const explain = (error) => Promise.reject(new Error(`${error.message}\n${error.stdout}`));
  return (await ran.catch(explain)).stdout;
}

/** A directory outside the repository, which goes with the test `t`. */
export function scratch(t) {
  const dir = mkdtempSync(join(tmpdir(), 'surefoot-sdk-'));
  t.after(() => rmSync(dir, { recursive: true, force: true }));
  return dir;
}

/** Streams these figures until the test `t` ends. */
export async function streamFigures(t, cluster, figures) {
  const servers = [...cluster.servers()];
  const headers = { authorization: `Bearer ${cluster.adminToken()}`, 'content-type': 'application/json' };
  let isOver = false;
  t.after(() => (isOver = true));
  while (!isOver) {
    const body = JSON.stringify({ source: 'forest', world_time: Math.floor(Date.now() / 10), figures });
    const request = { method: 'POST', headers, body, signal: AbortSignal.timeout(300) };
    const answer = await fetch(`http://${servers[0]}/v1/figures`, request).catch(() => null);
    if (!answer || answer.status >= 500) servers.push(servers.shift());
    await sleep(100);
  }
}

/** Puts a player down at `[x, z]`, in millimetres, in a game whose command is those two numbers. */
export async function put(cluster, session, at) {
  const hex = Buffer.from(Int32Array.from(at).buffer).toString('hex');
  const request = { method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify({ key: randomUUID(), hex }) };
  const answer = await fetch(`${cluster.url}play/${session}/command`, request);
  assert.ok(answer.ok, await answer.text());
}

const PLAYER = 7;
const PLAY_S = 8;

/**
 * Runs a native client, and kills its server once it has played for a second. `client` is a script
 * that takes the seconds to play, and prints the summary that all the examples do. Gives that summary.
 */
export async function playThroughAKill(t, cluster, server, client) {
  await cluster.whole();
  const ticket = await until('a view server has joined', async () => {
    const printed = await sh(`'${server}' token ${PLAYER} --env --dir '${cluster.dir}'`);
    return /VIEWS=\S/.test(printed) && printed.trim();
  });
  const headers = { authorization: `Bearer ${cluster.adminToken()}` };
  const savedTick = async () => {
    const ask = async (address) => (await fetch(`http://${address}/v1/players/${PLAYER}`, { headers })).json();
    return Number((await Promise.any(cluster.servers().map(ask))).tick ?? 0);
  };

  const playing = sh(`export ${ticket}; ${client} ${PLAY_S}`);
  await Promise.race([playing, until('it has played for a second', async () => (await savedTick()) >= 100)]);
  const killed = await (await fetch(`${cluster.url}play/${PLAYER}/kill-owner`, { method: 'POST' })).json();
  assert.equal(typeof killed, 'number');
  const killedAt = await until('another server has its state', savedTick);

  const summary = (await playing).trim();
  t.diagnostic(`server ${killed} killed by tick ${killedAt}; ${summary}`);
  const [tick, corrections, pauseMs, neighbours] = summary.match(/\d+/g).map(Number);
  assert.ok(tick > killedAt + 100, 'it played on');
  assert.equal(corrections, 0);
  assert.ok(pauseMs <= 2000);
  assert.ok(neighbours > 0, 'it sees a neighbour');
  assert.ok((await savedTick()) >= tick);
  return summary;
}

/** Opens a page that `cargo surefoot new` wrote, or one like it, and waits until it plays. */
export async function joinIn(page, cluster) {
  await cluster.whole();
  await page.goto(cluster.url);
  await page.getByText(/^playing/).waitFor();
  const read = () =>
    page.evaluate(async () => {
      const { client } = await import('./main.js');
      return { ...client.latest, pauseMs: client.longestPauseMs, neighbours: Object.fromEntries(client.neighbours()) };
    });
  const reach = (what, isSo) => until(what, () => read().then((now) => isSo(now) && now));
  return { page, read, reach, session: await page.evaluate('sessionStorage.session') };
}

/**
 * Presses that page's button while some keys are held, and checks that the kill cost only time.
 * In a game with surroundings, a login takes one filler.
 */
export async function pressKill(t, { page, read, reach }, keys, { fillersAtLogin = 0 } = {}) {
  const start = await read();
  for (const key of keys) await page.keyboard.down(key);
  const before = await reach('it has moved', (now) => now.confirmed.position_m[0] > start.confirmed.position_m[0] + 0.5);
  const answered = page.waitForResponse((it) => it.url().endsWith('kill-owner') && it.ok());
  await page.click('#kill');
  await answered;
  const { confirmed } = await reach('it has a new server', (now) => now.epoch > before.epoch);
  const { corrections, fillers, logins, pauseMs } = await reach('it has played on', (now) => now.confirmed.tick > confirmed.tick + 200);
  for (const key of keys) await page.keyboard.up(key);
  t.diagnostic(`states paused for ${pauseMs.toFixed(0)} ms, with ${corrections} corrections`);
  assert.deepEqual({ corrections, fillers, logins }, { corrections: 0, fillers: fillersAtLogin, logins: 1 });
  assert.ok(pauseMs < 2000);
}
