// A new user's first five commands, outside the repository and from the packages alone.
// `cargo xtask test` has run the first four in $STUDIO, so that no compiler starves another test.

import assert from 'node:assert/strict';
import { copyFileSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';

import { rideTheFerry } from './ferry.js';
import { firstPort, joinIn, openTab, pressKill, root, sh, startBrowser, startCluster } from './rig.js';
import { addContact, blockAPuck } from './solid-pucks.js';
import { watchTheSweeper } from './sweeper.js';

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
    await pressKill(t, first, ['ArrowRight'], { fillersAtLogin: 1 });
    await second.reach('the second has seen the first move', (now) => now.neighbours[first.session]?.position_m[0] > 0.5);
    await first.page.evaluate(async () => (await import('./main.js')).client.leave());
    await second.reach('the first has left', (now) => !(first.session in now.neighbours));
  });

  await t.test('two tabs ride the ferry through a kill, the plate opens the door, and a shot hits', (t) => rideTheFerry(t, browser, cluster, [20, 100]));

  await t.test("a tab sees the backend's NPC through a kill", (t) => watchTheSweeper(t, browser, cluster));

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

  await t.test('the page gets the client of an SDK that has been packaged again', async () => {
    const path = join(game, 'web/package.json');
    const manifest = JSON.parse(readFileSync(path, 'utf8'));
    await sh(`tar xf '${manifest.dependencies['surefoot-client'].replace('file:', '')}'`, { cwd: home });
    manifest.dependencies['surefoot-client'] = `file:${home}/client.tgz`;
    writeFileSync(path, JSON.stringify(manifest));
    for (const edition of ['first', 'second']) {
      writeFileSync(join(home, 'package/edition'), edition);
      await sh('tar czf client.tgz package', { cwd: home });
      await sh('cargo surefoot build', { cwd: game, env });
      assert.equal(readFileSync(join(game, 'web/node_modules/surefoot-client/edition'), 'utf8'), edition);
    }
  });

  const rules = join(game, 'src/lib.rs');
  const original = readFileSync(rules, 'utf8');
  const edit = (change) => writeFileSync(rules, change(readFileSync(rules, 'utf8')));
  const addField = (source) => source.replace('pub reload: u32,', '$& pub bounces: u32,');

  await t.test("the tutorial's edit fails the game's test, which names the limit", async (t) => {
    t.after(() => edit(() => original));
    const [, sound, faulty] = readFileSync(join(root, 'docs/start/tutorial.md'), 'utf8').match(/change `(.+?)` to `(.+?)` and run it again/);
    edit((source) => source.replace(sound, faulty));
    await assert.rejects(sh('cargo test --lib', { cwd: game, env }), /steps after tick.*speed: from/s);
  });

  await t.test('a new tab plays after a dry run, and after a patch that is refused', async (t) => {
    t.after(() => edit(() => original));
    const patch = (flags) => sh(`cargo surefoot patch --dir '${world}' ${flags}`, { cwd: game, env });
    edit((source) => source.replace('FULL_THRUST: i64 = 8', 'FULL_THRUST: i64 = 6'));
    await patch('--dry-run');
    await joinIn(await openTab(t, browser), cluster);
    await assert.rejects(patch('--world missing.rink'), /missing\.rink/);
    await joinIn(await openTab(t, browser), cluster);
  });

  await t.test('a player stays where it was through the patches of the guide, and a change between two runs', async (t) => {
    const guide = readFileSync(join(root, 'docs/operate/patching.md'), 'utf8');
    const [oldLayout, forwards, back] = Array.from(guide.matchAll(/```rust\n([^`]+)```/g), ([, code]) => code);
    const raise = (source, version, migrate) => source.replace('VERSION: u32 = 1;', () => `VERSION: u32 = ${version};\n${migrate}`);
    const { page, reach, session } = await joinIn(await openTab(t, browser), cluster);
    await page.keyboard.down('ArrowRight');
    await reach('it has moved', (now) => now.confirmed.position_m[0] > 0.5);
    await page.keyboard.up('ArrowRight');
    const released = await reach('it is playing', (now) => now.confirmed);
    const { confirmed } = await reach('it is at rest', (now) => now.confirmed.tick > released.confirmed.tick + 300);
    const isWhereItWas = async () => {
      const returned = await joinIn(page, cluster);
      assert.deepEqual((await returned.read()).confirmed.position_m, confirmed.position_m);
      const other = await joinIn(await openTab(t, browser), cluster);
      await other.reach('a view server shows it', (now) => session in now.neighbours);
      await other.page.close();
    };

    const second = raise(addField(original).replace('30_000', '20_000'), 2, forwards) + oldLayout;
    for (const source of [second, raise(original, 3, back)]) {
      edit(() => source);
      t.diagnostic(await sh(`cargo surefoot patch --dir '${world}'`, { cwd: game, env }));
      await page.getByText(/reload this page/).waitFor();
      await isWhereItWas();
    }

    await page.goto('about:blank');
    await cluster.stop();
    edit((source) => source.replace('FULL_THRUST: i64 = 8', 'FULL_THRUST: i64 = 7'));
    cluster = await startCluster(['cargo', 'surefoot', 'play'], { cwd: game, env, world });
    await page.addInitScript(`sessionStorage.session = '${session}'`);
    await isWhereItWas();
  });

  await t.test("after the tutorial's edits for contact, one puck blocks another", async (t) => {
    await cluster.stop();
    t.after(addContact(game));
    await sh('cargo test --lib', { cwd: game, env });
    const solid = await startCluster(['cargo', 'surefoot', 'play', '--bots', '0'], { cwd: game, env });
    try {
      await blockAPuck(t, browser, solid);
    } finally {
      await solid.stop();
    }
  });

  await t.test('a new field without a migration is refused the saved world, and plays in a fresh one, from a file', async (t) => {
    await cluster.stop();
    edit(addField);
    await assert.rejects(sh(`cargo surefoot play --dir '${world}' --port ${firstPort()}`, { cwd: game, env }), /write `migrate`/);
    writeFileSync(join(game, 'small.rink'), '10000');
    cluster = await startCluster(['cargo', 'surefoot', 'play', '--fresh', '--world', 'small.rink'], { cwd: game, env, world });
    await joinIn(await openTab(t, browser), cluster);
  });
});
