// Two tabs of the template's page ride its ferry through a kill, cross its plate, and shoot.

import assert from 'node:assert/strict';

import { joinIn, openTab, until } from './rig.js';

const [FERRY, OWN, NEIGHBOUR] = ['#35586e', '#ffc857', '#6f9fd0'];
/** Where each player is put down, from the ferry's middle. No bot keeps to the same line. */
const SEATS_M = [[-1, -2.003], [1, 1.507]];
const RACE_Z_M = 11.003;

/** Runs in the page. It notes what each frame really draws, measured from the ferry as that is drawn. */
function watchCanvas([ferryColour, ...colours]) {
  const { arc, fillRect } = CanvasRenderingContext2D.prototype;
  window.drawn = [];
  CanvasRenderingContext2D.prototype.fillRect = function (x, z, width, depth) {
    if (this.fillStyle === ferryColour) drawn.push({ ferry: [x + width / 2, z + depth / 2], players: colours.map(() => []) });
    fillRect.call(this, x, z, width, depth);
  };
  CanvasRenderingContext2D.prototype.arc = function (x, z, ...rest) {
    const { ferry, players } = drawn.at(-1);
    players[colours.indexOf(this.fillStyle)].push([x - ferry[0], z - ferry[1]]);
    arc.call(this, x, z, ...rest);
  };
}

/** Runs in the page. It clicks once, on the first neighbour that is drawn on this line and near the middle. */
function shootOnLine([colour, line]) {
  const { arc } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.arc = function (x, z, ...rest) {
    arc.call(this, x, z, ...rest);
    if (this.fillStyle !== colour || Math.abs(z - line) > 1e-6 || Math.abs(x) > 20) return;
    CanvasRenderingContext2D.prototype.arc = arc;
    const [{ left, top, width }, pixel] = [this.canvas.getBoundingClientRect(), this.getTransform().transformPoint({ x, y: z })];
    const [clientX, clientY] = [left + (pixel.x * width) / this.canvas.width, top + (pixel.y * width) / this.canvas.width];
    this.canvas.dispatchEvent(new PointerEvent('pointerdown', { clientX, clientY }));
  };
}

async function putDown(cluster, { session }, at) {
  const body = JSON.stringify({ key: crypto.randomUUID(), command: { at: at.map((metres) => Math.round(metres * 1000)) } });
  const notAfter = String(Math.round(Date.now() / 10) + 6000);
  const headers = { authorization: `Bearer ${cluster.adminToken()}`, 'content-type': 'application/json', 'surefoot-not-after': notAfter };
  const ask = (address) => fetch(`http://${address}/v1/players/${session}/commands`, { method: 'POST', headers, body });
  assert.ok((await Promise.any(cluster.servers().map(ask))).ok);
}

/** `lagsMs` are added to the two round trips. `shoot` is given each page at the moments worth a picture. */
export async function rideTheFerry(t, browser, cluster, lagsMs, shoot = () => {}) {
  const tabs = [];
  for (const lagMs of lagsMs) {
    const page = await openTab(t, browser);
    await page.addInitScript(watchCanvas, [FERRY, OWN, NEIGHBOUR]);
    tabs.push(await joinIn(page, cluster));
    await page.evaluate(async (lagMs) => (await import('./main.js')).client.degradeLink({ lagMs }), lagMs);
  }
  const lastFrame = ({ page }) => page.evaluate('drawn.at(-1)');
  const playOn = async ({ read, reach }, ticks) => {
    const { confirmed } = await read();
    await reach('it has played on', (now) => now.confirmed.tick > confirmed.tick + ticks);
  };
  await playOn(tabs[1], 100);
  for (const [nth, tab] of tabs.entries()) {
    await putDown(cluster, tab, (await lastFrame(tab)).ferry.map((along, axis) => along + SEATS_M[nth][axis]));
  }
  await playOn(tabs[1], 200);
  const seats = await Promise.all(tabs.map(async (tab) => (await lastFrame(tab)).players[0][0]));
  const before = await Promise.all(tabs.map(({ page, read }) => page.evaluate('drawn = []').then(read)));

  await tabs[0].page.click('#kill');
  await tabs[0].reach('it has a new server', (now) => now.epoch > before[0].epoch);
  await playOn(tabs[0], 400);
  // Around its turn, the ferry covers only 3 m in that time.
  const hasGoneFar = () => Math.max(...drawn.map((it) => it.ferry[0])) - Math.min(...drawn.map((it) => it.ferry[0])) > 5;
  for (const { page } of tabs) await page.waitForFunction(hasGoneFar);
  for (const [nth, { page, read }] of tabs.entries()) {
    const [frames, [x, z]] = [await page.evaluate('drawn'), seats[1 - nth]];
    const errors = frames.map(({ players }) => Math.min(...players[1].map((it) => Math.hypot(it[0] - x, it[1] - z))));
    const [worst, xs] = [Math.max(...errors), frames.map(({ ferry }) => ferry[0])];
    const { corrections, round_trip_ms } = await read();
    await shoot(page, `ferry-${nth}`);
    t.diagnostic(`at ${round_trip_ms.toFixed(0)} ms, the other was ${(100 * worst).toFixed(1)} cm off at most, in ${frames.length} frames, with ${corrections - before[nth].corrections} corrections`);
    assert.ok(Math.max(Math.abs(x), Math.abs(z)) < 4 && Math.max(...xs) - Math.min(...xs) > 5, 'they rode');
    assert.ok(worst <= 0.1);
    assert.equal(corrections, before[nth].corrections);
  }

  await putDown(cluster, tabs[0], [-8, 6]);
  await tabs[0].page.keyboard.down('ArrowLeft');
  await until("the backend has opened the other's door", async () => (await tabs[1].read()).confirmed.is_door_open);
  await shoot(tabs[1].page, 'door');

  // The first races across the rink, and is drawn metres behind where it is. Only a hit takes it off its line.
  await putDown(cluster, tabs[1], [0, -5]);
  await playOn(tabs[1], 100);
  await tabs[1].page.evaluate(shootOnLine, [NEIGHBOUR, RACE_Z_M]);
  await putDown(cluster, tabs[0], [29, RACE_Z_M]);
  await tabs[0].reach('one shot has hit it', (now) => now.confirmed.position_m[2] === 0);
}
