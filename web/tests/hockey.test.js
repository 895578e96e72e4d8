// What Hockey's page does with its visitor's keys, and what it tells.

import assert from 'node:assert/strict';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { fileURLToPath } from 'node:url';

import { built } from './built.js';
import { openTab, startBrowser, startCluster, until } from './rig.js';

const UP = [built('hockey'), 'up', '--page', fileURLToPath(new URL('../../games/hockey/web', import.meta.url))];
const world = mkdtempSync(join(tmpdir(), 'surefoot-web-'));

let cluster, browser;

before(async () => {
  cluster = await startCluster([...UP], { world });
  browser = await startBrowser();
});

after(async () => {
  await Promise.all([browser?.close(), cluster?.stop()]);
  rmSync(world, { recursive: true });
});

const latest = (page) => page.evaluate(async () => (await import('./main.js')).client.latest);

async function playing(t, session) {
  const page = await openTab(t, browser);
  await page.addInitScript(`sessionStorage.session = '${session}'`);
  await page.goto(cluster.url);
  await page.getByText(/^playing/).waitFor();
  return page;
}

/** Answers the page's requests for a kill in the backend's place, and lists them. */
async function takeKills(page, answer) {
  const asked = [];
  await page.route('**/kill-owner', (it) => asked.push(it.fulfill(answer)));
  return asked;
}

test('a press of Kill asks once and tells the outcome, and a shove is no press', async (t) => {
  const page = await playing(t, 1);
  const asked = await takeKills(page, { status: 503, json: { error: 'a server is down' } });
  await page.click('#kill');
  await page.getByText('No server was killed: a server is down.').waitFor();
  await page.focus('#kill');
  await page.keyboard.press('Space');
  await page.waitForTimeout(1000);
  assert.equal(asked.length, 1);
  await takeKills(page, { json: 2 });
  await page.click('#kill');
  await page.getByText('Killed server 2.').waitFor();
});

test('a tab that was replaced kills no server', async (t) => {
  const replaced = await playing(t, 2);
  const asked = await takeKills(replaced, { json: 2 });
  await playing(t, 2);
  await replaced.getByText(/^logged in elsewhere/).waitFor();
  await replaced.click('#kill');
  await replaced.getByText('this tab is not playing').waitFor();
  assert.equal(asked.length, 0);
});

test('the arrows leave the lag alone, and a skater who is far from the others is shown the way back', async (t) => {
  const [page] = [await playing(t, 3), await playing(t, 4)];
  await page.focus('#lag');
  await page.keyboard.press('ArrowDown');
  assert.equal(await page.inputValue('#lag'), '100');

  const hex = Buffer.from(Int32Array.from([-40_000, 0]).buffer).toString('hex');
  await page.request.post(`${cluster.url}play/3/command`, { data: { key: 'far', hex } });
  await until('it is far off', async () => (await latest(page)).predicted.position_m[0] < -30);
  const isBlue = ([x, y]) => `${document.querySelector('#view').getContext('2d').getImageData(x, y, 1, 1).data}` === '74,127,181,255';
  // The arrow is 2.2 to 3 m to the right of the middle, give or take where the other skater is.
  await until('an arrow points right', async () => {
    for (let y = 345; y < 410; y += 8) if (await page.evaluate(isBlue, [718, y])) return true;
  });
});

test('a page that stays open while its world is erased tells of the loss', async (t) => {
  const page = await playing(t, 5);
  await until('five seconds are saved', async () => (await latest(page)).confirmed.tick > 500);
  assert.doesNotMatch(await page.textContent('#status'), /lost/);
  await cluster.stop();
  cluster = await startCluster([...UP, '--fresh'], { world });
  await page.getByText('saved progress was lost').waitFor({ timeout: 120_000 });
});
