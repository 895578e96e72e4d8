// A tab of the template's page watches the backend's NPC through a kill, and with fewer views.

import assert from 'node:assert/strict';

import { joinIn, openTab, until } from './rig.js';

/** Runs in the page. It gives the sweeper's pose in each frame, with how many ticks ago that was. */
async function watch(seconds) {
  const [{ client }, frames, end] = [await import('./main.js'), [], performance.now() + seconds * 1000];
  while (performance.now() < end) {
    await new Promise(requestAnimationFrame);
    const pose = Object.fromEntries(client.figures())[1];
    frames.push(pose && { ...pose, ago: client.poses().predicted.world_time - pose.world_time });
  }
  return frames;
}

const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];

/** `shoot` is given the page at the moment worth a picture. */
export async function watchTheSweeper(t, browser, cluster, shoot = () => {}) {
  const { page, read, reach } = await joinIn(await openTab(t, browser), cluster);
  await until('the sweeper is in sight', async () => (await page.evaluate(watch, 0.1)).at(-1));
  const before = await read();
  const [frames] = await Promise.all([page.evaluate(watch, 4), page.click('#kill')]);
  await reach('the player has a new server', (now) => now.epoch > before.epoch);
  await shoot(page, 'sweeper');
  assert.ok(frames.every(Boolean), 'it is never out of sight');

  const steps = frames.slice(1).map(({ position_m: [x, , z], heading, world_time }, nth) => {
    const [{ position_m: [fromX, , fromZ] }, seconds] = [frames[nth], (world_time - frames[nth].world_time) / 100];
    return seconds && ((x - fromX) * Math.cos(heading) + (z - fromZ) * Math.sin(heading)) / seconds;
  });
  const forwardSpeed = median(steps.filter(Boolean));
  assert.ok(forwardSpeed > 2 && forwardSpeed < 4.5, `it goes the way that it faces, at ${forwardSpeed} m/s`);

  const agoMs = (frames) => 10 * median(frames.map((it) => it.ago));
  await page.evaluate(async () => (await import('./main.js')).client.setViewRate(1));
  await until('it is drawn a second late', async () => agoMs(await page.evaluate(watch, 1)) > 1000);
  t.diagnostic(`at ${forwardSpeed.toFixed(1)} m/s the sweeper was in all ${frames.length} frames, ${agoMs(frames).toFixed(0)} ms behind the player`);
}
