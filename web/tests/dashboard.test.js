// What the dashboard tells an operator of a cluster in trouble, in Chromium.

import assert from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { after, before, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { openTab, startBrowser, startCluster, until } from './rig.js';

let cluster, browser;

before(async () => {
  cluster = await startCluster();
  browser = await startBrowser();
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** The process that `up` has started with such arguments. */
function child(pattern) {
  const tasks = `/proc/${cluster.pid}/task`;
  const children = readdirSync(tasks).flatMap((task) => readFileSync(`${tasks}/${task}/children`, 'utf8').split(' '));
  return Number(children.find((pid) => pid && pattern.test(readFileSync(`/proc/${pid}/cmdline`, 'utf8'))));
}

const server = (id) => child(new RegExp(`\0serve\0.*\\D${id}\\.toml`));

async function open(t) {
  const page = await openTab(t, browser);
  await cluster.whole();
  await page.goto(`${cluster.url}dashboard`);
  return page;
}

/** The one with the most players, once it has some. */
function busiest() {
  return until('the bots play', async () => {
    const { status } = await (await fetch(`${cluster.url}dashboard/figures`)).json();
    const [first] = status.servers.sort((a, b) => b.loads[0].sessions - a.loads[0].sessions);
    return first.loads[0].sessions > 2 && first;
  });
}

test('a server that stalls is named, with the cause', async (t) => {
  const page = await open(t);
  const { id } = await busiest();
  const [pid, began] = [server(id), Date.now()];
  let isNamed = false;
  const stalling = (async () => {
    for (; !isNamed; await sleep(400)) {
      process.kill(pid, 'SIGSTOP');
      await sleep(50);
      process.kill(pid, 'SIGCONT');
    }
  })();
  try {
    await page.getByText(new RegExp(`server ${id} is (late for [\\d.]+% of its|ejected for its late) inputs: its machine keeps it from running`)).waitFor();
  } finally {
    isNamed = true;
    await stalling;
  }
  t.diagnostic(`it was named after ${Date.now() - began} ms`);
  await page.locator('#servers tr', { hasText: new RegExp(`^${id}127.*[%–] · stalled`) }).waitFor();
});

for (const [role, command] of [['Relay', 'relay'], ['View server', 'view']]) {
  test(`a ${role.toLowerCase()} that has gone silent is shown, until it is back`, async (t) => {
    const page = await open(t);
    const row = page.locator('#edges tr', { hasText: role });
    await row.getByText('● up').waitFor();
    const pid = child(new RegExp(`\0${command}\0`));
    process.kill(pid, 'SIGSTOP');
    await row.getByText(/silent for \d+ s/).waitFor().finally(() => process.kill(pid, 'SIGCONT'));
    await row.getByText('● up').waitFor();
  });
}

test("a kill's pause is told from when the server fell silent", async (t) => {
  const page = await open(t);
  const { id } = await busiest();
  process.kill(server(id), 'SIGKILL');
  const paused = await page.locator('#failovers tr', { hasText: `server ${id}` }).first().locator('td').last().textContent();
  // No follower suspects its leader before 220 ms, less the 25 between two heartbeats.
  assert.ok(parseInt(paused.replace(',', ''), 10) >= 195, paused);
});
