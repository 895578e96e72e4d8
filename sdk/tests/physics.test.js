// Walker, whose step is Rapier's character controller, plays through a kill natively and as wasm.

import { join } from 'node:path';
import { after, before, test } from 'node:test';

import { built, joinIn, openTab, playThroughAKill, pressKill, root, sdk, startBrowser, startCluster } from './rig.js';

let cluster, browser;

before(async () => {
  const options = { cwd: join(root, 'games/walker'), env: { ...process.env, CARGO_TARGET_DIR: sdk('walker') } };
  cluster = await startCluster([built('cargo-surefoot'), 'surefoot', 'play', '--bots', '5'], options);
  browser = await startBrowser();
});

after(() => Promise.all([browser?.close(), cluster?.stop()]));

test('natively', (t) => playThroughAKill(t, cluster, sdk('walker/quick/walker'), `'${sdk('walker/quick/walker-client')}'`));

test('as wasm, in Chromium', async (t) => {
  const player = await joinIn(await openTab(t, browser), cluster);
  await pressKill(t, player, ['ArrowRight', 'ArrowDown', 'KeyJ']);
});
