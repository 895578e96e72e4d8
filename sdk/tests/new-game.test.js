// A new user's first five commands, outside the repository and from the packages alone.
// `cargo xtask test` has run the first four in $STUDIO, so that no compiler starves another test.

import assert from 'node:assert/strict';
import { copyFileSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';

import { firstPort, joinIn, openTab, pressKill, root, sh, startBrowser, startCluster } from './rig.js';

test('from nothing to a game in a browser, with a second player in sight', async (t) => {
  let cluster, browser;
  t.after(() => Promise.all([browser?.close(), cluster?.stop()]));
  const home = process.env.STUDIO;
  const game = join(home, 'my-game');
  const env = { ...process.env, PATH: `${home}/bin:${process.env.PATH}` };
  delete env.CARGO_TARGET_DIR;
  delete env.CARGO_INCREMENTAL;
  const world = join(home, 'world');

  cluster = await startCluster(['cargo', 'surefoot', 'play'], { cwd: game, env, world });
  browser = await startBrowser();

  await t.test('two tabs see each other and the bots, and one plays through a kill', async (t) => {
    const [first, second] = [await joinIn(await openTab(t, browser), cluster), await joinIn(await openTab(t, browser), cluster)];
    await first.reach('the first sees the second, and bots', (now) => second.session in now.neighbours && Object.keys(now.neighbours).length > 1);
    await pressKill(t, first, ['ArrowRight']);
    await second.reach('the second has seen the first move', (now) => now.neighbours[first.session]?.position_m[0] > 0.5);
    await first.page.evaluate(async () => (await import('./main.js')).client.leave());
    await second.reach('the first has left', (now) => !(first.session in now.neighbours));
  });

  await t.test('the game was built from no file of the repository', async () => {
    const { packages } = JSON.parse(await sh('cargo metadata --format-version=1', { cwd: game, env }));
    const ours = packages.filter(({ name }) => name.startsWith('surefoot'));
    assert.ok(ours.length > 10 && ours.every((it) => it.manifest_path.includes('/surefoot-sdk/')));
    assert.ok(!readFileSync(join(game, 'web/package.json'), 'utf8').includes(root));
  });

  await t.test("the game's own tests pass, among them the one against wasm", async () => {
    assert.match(await sh('cargo test', { cwd: game, env }), /wasm_steps_as_the_servers_do \.\.\. ok/);
  });

  await t.test('TypeScript finds the types of the installed package', async () => {
    copyFileSync(join(root, 'sdk/tests/types.ts'), join(game, 'web/types.ts'));
    await sh(`'${root}/sdk/tests/node_modules/.bin/tsc' --noEmit --strict --module nodenext --target es2022 web/types.ts`, { cwd: game });
  });

  await t.test('changed rules are refused the saved world, and play in a fresh one', async () => {
    await cluster.stop();
    const rules = join(game, 'src/lib.rs');
    writeFileSync(rules, readFileSync(rules, 'utf8').replace('FULL_THRUST: i64 = 8', 'FULL_THRUST: i64 = 7'));
    await assert.rejects(sh(`cargo surefoot play --dir '${world}' --port ${firstPort()}`, { cwd: game, env }), /the rules differ/);
    cluster = await startCluster(['cargo', 'surefoot', 'play', '--fresh'], { cwd: game, env, world });
    await cluster.whole();
  });
});
