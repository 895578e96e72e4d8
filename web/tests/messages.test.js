// What the demo's page tells its visitor must be true, and stay for as long as it holds.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, before, test } from 'node:test';

import { distance } from '../src/geometry.js';
import { built } from './built.js';
import { openTab, startBrowser, startCluster, until, UP } from './rig.js';

let browser;

before(async () => (browser = await startBrowser()));
after(() => browser?.close());

async function up(t, flags = [], options = {}) {
  const cluster = await startCluster([...UP, ...flags], options);
  t.after(() => cluster.stop());
  return cluster;
}

const hasStatus = (page, status) => until(`the page is ${status}`, async () => (await page.textContent('#status')) === status, 90_000);
const says = (page, words) => page.locator('#toast').getByText(words).waitFor();
const saved = (page) => page.evaluate(async () => (await import('./src/main.js')).client.latest.confirmed);

async function playing(t, cluster, session) {
  const page = await openTab(t, browser);
  if (session) await page.addInitScript(`sessionStorage.session = '${session}'`);
  await page.goto(cluster.url);
  await hasStatus(page, 'playing');
  return page;
}

test('two new tabs begin side by side, and see each other', async (t) => {
  const cluster = await up(t);
  const tabs = [await playing(t, cluster), await playing(t, cluster)];
  const [one, other] = await Promise.all(tabs.map(saved));
  assert.ok(distance(one.position_m, other.position_m) < 30);
  for (const tab of tabs) await until('it sees the other', async () => (await tab.textContent('#near')) === '1');
});

test('a tab that was replaced claims no result, and kills no server', async (t) => {
  const cluster = await up(t);
  await cluster.whole();
  const replaced = await playing(t, cluster, 7);
  await (await playing(t, cluster, 7)).close();
  await hasStatus(replaced, 'logged in elsewhere');
  const posted = [];
  replaced.on('request', (it) => it.method() === 'POST' && posted.push(it.url()));
  for (const key of ['Digit1', 'Digit2', 'Digit3', 'Digit4']) {
    await replaced.keyboard.press(key);
    assert.match(await replaced.textContent('#toast'), /not playing.*Reload the page/);
  }
  assert.deepEqual(posted, []);
  assert.ok(await replaced.isEnabled('#kill'));
});

test('with two servers, Kill says that it takes three', async (t) => {
  const page = await playing(t, await up(t, ['--servers', '2']));
  await page.keyboard.press('Digit4');
  await says(page, 'it takes 3 servers');
});

test("a kill's message counts no pause and no correction from before the kill", async (t) => {
  const cluster = await up(t);
  const page = await playing(t, cluster);
  const latest = () => page.evaluate(async () => (await import('./src/main.js')).client.latest);
  const setLoss = (loss) => page.evaluate(async (loss) => (await import('./src/main.js')).client.degradeLink({ lagMs: 0, loss }), loss);
  // The backend holds a kill back like this while the last one is being repaired.
  let held;
  await page.route('**/kill-owner', (it) => (held = it));
  await page.keyboard.press('Digit4');
  const kill = await until('the page asks for the kill', () => held);
  await page.keyboard.press('Digit2');
  await until('the knock has corrected it', async () => (await latest()).corrections > 0);
  await setLoss(1);
  await page.waitForTimeout(2500);
  await setLoss(0);
  const { tick } = (await latest()).predicted;
  await until('it has caught up', async () => (await saved(page)).tick > tick + 300);
  await cluster.whole();
  await kill.continue();
  await says(page, 'took over');
  const [, pauseMs, corrections] = (await page.textContent('#toast')).match(/paused for (\d+) ms, with (\d+) corr/).map(Number);
  assert.ok(pauseMs > 0 && pauseMs < 2000, `${pauseMs} ms`);
  assert.equal(corrections, 0);
});

test('a player whose shard is stalled is told why, until it plays again', async (t) => {
  const cluster = await up(t);
  await cluster.whole();
  const page = await playing(t, cluster);
  const servers = execFileSync('pgrep', ['--parent', `${cluster.pid}`, '--full', ' serve '], { encoding: 'utf8' });
  for (const pid of servers.trim().split('\n')) process.kill(Number(pid), 'SIGKILL');
  await says(page, 'is stalled');
  const shard = Number((await page.textContent('#toast')).match(/Shard (\d+)/)[1]);
  assert.match(await page.textContent('#owner'), new RegExp(`shard ${shard}$`));
  await until("the reason is the cluster's", async () => {
    const { status } = await (await fetch(`${cluster.url}dashboard/figures`)).json();
    return (await page.textContent('#toast')).includes(status?.shards[shard].health.because);
  });
  const env = { SUREFOOT_CLUSTER: cluster.servers().join(), SUREFOOT_SECRETS: join(cluster.dir, 'secrets.toml') };
  execFileSync(built('surefoot'), ['accept-loss', '--yes'], { env });
  await hasStatus(page, 'playing');
  await page.locator('#toast').getByText('is stalled').waitFor({ state: 'hidden' });
});

test('the reason for a failed start stays, and that for a wait goes when the wait ends', async (t) => {
  const cluster = await up(t);
  const page = await browser.newPage();
  t.after(() => page.close());
  await page.clock.install();
  await page.addInitScript('HTMLCanvasElement.prototype.getContext = () => null');
  await page.route('**/ticket', (it) => it.abort());
  await page.goto(cluster.url);
  await says(page, 'Waiting for the cluster');
  await page.route('**/game.wasm', async (it) => {
    await page.locator('#toast').waitFor({ state: 'hidden', timeout: 5000 }).finally(() => it.continue());
  });
  await page.unroute('**/ticket');
  await hasStatus(page, 'failed');
  await page.clock.fastForward(60_000);
  assert.match(await page.innerText('body'), /WebGL/);
});

test('a page that stays open while its world is erased tells of the loss', async (t) => {
  const world = mkdtempSync(join(tmpdir(), 'surefoot-web-'));
  const first = await up(t, [], { world });
  const page = await playing(t, first);
  await until('five seconds are saved', async () => (await saved(page)).tick > 500);
  assert.doesNotMatch(await page.innerText('body'), /lost/i);
  await first.stop();
  await up(t, ['--fresh'], { world });
  t.after(() => rmSync(world, { recursive: true }));
  await page.getByText('Progress lost', { exact: true }).waitFor({ timeout: 120_000 });
});

test('a page whose cluster has stopped says so, and takes that back once it plays again', async (t) => {
  const page = await playing(t, await up(t));
  const setLoss = (loss) => page.evaluate(async (loss) => (await import('./src/main.js')).client.degradeLink({ lagMs: 0, loss }), loss);
  await setLoss(1);
  await hasStatus(page, 'searching');
  await page.route('**/location', (it) => it.abort());
  await says(page, 'The cluster does not answer');
  await page.unroute('**/location');
  await page.keyboard.press('Digit4');
  await says(page, 'You are not playing');
  await setLoss(0);
  await hasStatus(page, 'playing');
  // By the page's own timers, which a busy machine delays alike.
  await page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 300)));
  assert.doesNotMatch(await page.innerText('body'), /You are not playing|does not answer/);
});

test('no panel covers another, or leaves the window sideways', async (t) => {
  const page = await playing(t, await up(t));
  for (const [width, height] of [[390, 844], [800, 500], [1280, 720]]) {
    await page.setViewportSize({ width, height });
    const boxes = await page.evaluate(async () => {
      (await import('./src/hud.js')).toast('Server 1 is dead. Server 2 took over', 'States paused for 300 ms, with 0 corrections. Server 1 restarts in a few seconds.');
      return ['#network', '#tools', '#toast', 'footer p'].map((it) => ({ it, ...document.querySelector(it).getBoundingClientRect().toJSON() }));
    });
    for (const [at, a] of boxes.entries()) {
      assert.ok(a.left >= 0 && a.right <= width && a.width > 200, `${a.it} at ${width}`);
      for (const b of boxes.slice(0, at)) assert.ok(a.left >= b.right || b.left >= a.right || a.top >= b.bottom || b.top >= a.bottom, `${a.it} and ${b.it} at ${width}`);
    }
  }
});
