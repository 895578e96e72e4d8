// Contact and riding in every client, against real servers and a view server: a player runs into a
// guard, is stopped, and climbs on. The rules are Hockey's, and then Bumper's, which are in C.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { join } from 'node:path';
import { test } from 'node:test';

import { built, joinIn, openTab, put, root, scratch, sdk, sh, startBrowser, startCluster, until } from './rig.js';

const GUARD_X = -4000;
const START_X = -8000;
const WIDTH = 800;
const SEAT_HEIGHT = 900;
const CC = 'cc -std=c11 -O2 -Wall -Wextra -Werror -Isdk/c/include';

/** Gives the variables with which a native client logs in. */
const ticket = (cluster, server, session) =>
  until('a view server has joined', async () => {
    const printed = await sh(`${server} token ${session} --env --dir '${cluster.dir}'`);
    return /VIEWS=\S/.test(printed) && printed.trim();
  });

/** Runs a client that plays as `contact.c` does. */
async function meetTheGuard(t, { cluster, server, guard }, session, client) {
  await put(cluster, session, [START_X, 0]);
  const summary = (await sh(`export ${await ticket(cluster, server, session)}; timeout 60 ${client} ${session}`)).trim();
  t.diagnostic(summary);
  const [blocker, x, mount, height, , marks] = summary.match(/-?\d+/g).map(Number);
  assert.deepEqual({ blocker, x, mount, height }, { blocker: guard, x: GUARD_X - WIDTH, mount: guard, height: SEAT_HEIGHT });
  assert.ok(marks < 2 ** 16);
  await put(cluster, session, [-18_000, -18_000]);
}

test('Hockey', async (t) => {
  let browser;
  const cluster = await startCluster([built('hockey'), 'up', '--page', join(root, 'games/hockey/web')]);
  t.after(() => Promise.all([browser?.close(), cluster.stop()]));
  browser = await startBrowser();
  const x = (pose) => Math.round(pose?.position_m[0] * 1000);
  const enter = async (t, at) => {
    const tab = await joinIn(await openTab(t, browser), cluster);
    await put(cluster, tab.session, [at, 0]);
    await tab.reach('it has been put down', (now) => x(now.confirmed) === at);
    return tab;
  };
  const guard = await enter(t, GUARD_X);
  for (const key of ['KeyB', 'KeyC']) await guard.page.keyboard.down(key);
  await guard.reach('it braces', (now) => now.confirmed.braces && now.confirmed.carries);
  const scene = { cluster, server: `'${built('hockey')}'`, guard: Number(guard.session) };
  const isAlone = () => guard.reach('the last player has gone', (now) => now.near.length === 0 && Object.keys(now.neighbours).length === 0);

  await t.test('in Chromium, at 100 ms: blocked through a kill, then carried, then shoved', async (t) => {
    const { page, reach, session } = await enter(t, START_X);
    const before = await reach('it sees the guard', (now) => now.near[0]?.session === guard.session && now.neighbours[guard.session]?.carries);
    assert.ok(before.round_trip_ms >= 95);
    await page.evaluate(async () => {
      (await import('./main.js')).client.onsnapshot = ({ predicted, confirmed }) =>
        (window.furthest = Math.max(window.furthest ?? -Infinity, predicted.position_m[0], confirmed.position_m[0]));
    });
    await page.keyboard.down('ArrowRight');
    await reach('it touches the guard', (now) => x(now.confirmed) >= GUARD_X - WIDTH);
    await page.click('#kill');
    const { confirmed } = await reach('it has a new server', (now) => now.epoch > before.epoch);
    const after = await reach('it has pressed on', (now) => now.confirmed.tick > confirmed.tick + 200);
    assert.equal(Math.round((await page.evaluate('furthest')) * 1000), GUARD_X - WIDTH);
    assert.equal(after.near[0].gap_m, 0);
    assert.equal(x(after.neighbours[guard.session]), GUARD_X);
    assert.equal(after.corrected_m, before.corrected_m);
    t.diagnostic(`round trip ${after.round_trip_ms.toFixed(0)} ms, corrections ${after.corrections - before.corrections}, marks ${after.marks - before.marks}`);

    await page.keyboard.up('ArrowRight');
    await page.keyboard.down('KeyR');
    await reach('it rides', (now) => now.mount === guard.session && now.drawn_m[1] === SEAT_HEIGHT / 1000);
    await guard.reach('it is seen to', (now) => now.neighbours[session]?.mount === guard.session);
    await page.keyboard.up('KeyR');
    await reach('it has got off, and the two have parted', (now) => !now.mount && now.near[0]?.gap_m > -0.05);

    await guard.page.keyboard.down('Space');
    await reach('it has been knocked back', (now) => now.near[0]?.gap_m > 1);
    await guard.page.keyboard.up('Space');
    await page.evaluate(async () => (await import('./main.js')).client.leave());
    await isAlone();
  });

  const dir = scratch(t);
  await sh(`
    cp '${built('libhockey_client.so')}' '${dir}/libsurefoot.so'
    ${CC} -DHOCKEY sdk/tests/contact.c '${dir}/libsurefoot.so' -o '${dir}/contact'
    mcs -warnaserror -out:'${dir}/Contact.exe' sdk/unity/Runtime/*.cs sdk/tests/csharp-contact/*.cs`);
  const clients = { C: `'${dir}/contact'`, 'C#': `mono '${dir}/Contact.exe'`, Bevy: `'${sdk('bevy/debug/examples/contact')}'` };
  for (const [index, [name, client]] of Object.entries(clients).entries()) {
    await t.test(`in ${name}`, (t) => isAlone().then(() => meetTheGuard(t, scene, index + 1, client)));
  }
});

test('Bumper, whose rules are in C', async (t) => {
  const dir = scratch(t);
  await sh(`
    ${CC} -shared -fPIC sdk/examples/bumper.c -o '${dir}/bumper.so'
    ${CC} sdk/tests/contact.c '${dir}/bumper.so' '${built('libsurefoot_c.so')}' -o '${dir}/contact'`);
  const cluster = await startCluster([built('surefoot-host'), 'up'], { env: { ...process.env, SUREFOOT_GAME: `${dir}/bumper.so` } });
  t.after(cluster.stop);
  await cluster.whole();
  const scene = { cluster, server: `SUREFOOT_GAME='${dir}/bumper.so' '${built('surefoot-host')}'`, guard: 9 };
  await put(cluster, scene.guard, [GUARD_X, 0]);
  const guard = spawn('sh', ['-c', `export ${await ticket(cluster, scene.server, scene.guard)}; exec '${dir}/contact' guard`]);
  t.after(() => guard.kill());
  await meetTheGuard(t, scene, 1, `'${dir}/contact'`);
});
