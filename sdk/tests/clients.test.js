// Puck's client in each engine and on each system: it plays through a kill, and sees a neighbour.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { built, playThroughAKill, scratch, sdk, sh, startCluster, streamFigures } from './rig.js';

const PLAY_C = '-O2 -Wall -Wextra -Werror -DPUCK -Isdk/c/include sdk/examples/play.c';

async function play(t, client) {
  const cluster = await startCluster([built('puck'), 'up', '--bots', '5']);
  t.after(cluster.stop);
  await cluster.whole();
  streamFigures(t, cluster, [{ id: '9', position_mm: [4000, 0, -2500], appearance: '0102000000000000' }]);
  return playThroughAKill(t, cluster, built('puck'), client);
}

const playWithAFigure = async (t, client) => assert.match(await play(t, client), /figures 1$/);

test('Rust, with the ready socket loop', (t) => play(t, `'${built('puck-client')}'`));

test('Bevy', (t) => playWithAFigure(t, `'${sdk('bevy/debug/examples/headless')}'`));

test("C#, with the Unity package's code on Mono", async (t) => {
  const dir = scratch(t);
  await sh(`
    mcs -warnaserror -target:library -out:'${dir}/SurefootPackage.dll' sdk/unity/Runtime/*.cs
    mcs -warnaserror -r:'${dir}/SurefootPackage.dll' -out:'${dir}/Play.exe' sdk/unity/Samples~/Puck/*.cs sdk/tests/csharp/*.cs
    cp '${built('libpuck_c.so')}' '${dir}/libsurefoot.so'`);
  await playWithAFigure(t, `mono '${dir}/Play.exe'`);
});

test('C, with the DLL for Windows, under Wine', async (t) => {
  const dir = scratch(t);
  await sh(`
    cp '${sdk('x86_64-pc-windows-gnu/x86_64-pc-windows-gnu/release/puck_c.dll')}' '${dir}'
    x86_64-w64-mingw32-gcc ${PLAY_C} '${dir}/puck_c.dll' -static -lpthread -o '${dir}/play.exe'`);
  await play(t, `wine '${dir}/play.exe'`);
});

test('C, with the library for 64-bit ARM, under QEMU', async (t) => {
  const dir = scratch(t);
  const library = sdk('aarch64-unknown-linux-gnu/aarch64-unknown-linux-gnu/release/libpuck_c.so');
  await sh(`aarch64-linux-gnu-gcc ${PLAY_C} '${library}' -o '${dir}/play'`);
  await play(t, `qemu-aarch64 '${dir}/play'`);
});
