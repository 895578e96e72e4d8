// The browsers' part of `cargo xtask trials world`: `node ferry-trial.js SERVER PAGE PICTURES`.

import { join } from 'node:path';
import { test } from 'node:test';

import { rideTheFerry } from './ferry.js';
import { startBrowser, startCluster } from './rig.js';
import { watchTheSweeper } from './sweeper.js';

const [server, page, pictures] = process.argv.slice(2);

for (const lagsMs of [[20, 20], [20, 250], [250, 250]]) {
  test(`two browsers ride the ferry, at round trips of ${lagsMs.join(' and ')} ms`, async (t) => {
    const [cluster, browser] = [await startCluster([server, 'up', '--backend', '--page', page]), await startBrowser()];
    t.after(() => Promise.all([browser.close(), cluster.stop()]));
    const shoot = (tab, name) => tab.screenshot({ path: join(pictures, `${name}-at-${lagsMs.join('-')}.png`) });
    await t.test('through a kill', (t) => rideTheFerry(t, browser, cluster, lagsMs, shoot));
  });
}

test('a browser sees the sweeper', async (t) => {
  const [cluster, browser] = [await startCluster([server, 'up', '--backend', '--bots', '20', '--page', page]), await startBrowser()];
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const shoot = (tab, name) => tab.screenshot({ path: join(pictures, `${name}.png`) });
  await t.test('through a kill', (t) => watchTheSweeper(t, browser, cluster, shoot));
});
