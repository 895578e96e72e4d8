// The tutorial's last step, in a game that `cargo surefoot new` wrote.

import assert from 'node:assert/strict';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';

import { joinIn, openTab, put, root } from './rig.js';

/** Makes the tutorial's edits, and returns a function that undoes them. */
export function addContact(game) {
  const files = ['src/lib.rs', 'src/page.rs'].map((name) => join(game, name));
  const originals = files.map((file) => readFileSync(file, 'utf8'));
  const write = (sources) => files.forEach((file, at) => writeFileSync(file, sources[at]));
  let sources = originals;
  for (const [, diff] of readFileSync(join(root, 'docs/start/tutorial.md'), 'utf8').matchAll(/```diff\n([^`]+)\n```/g)) {
    const without = (sign) => diff.split('\n').filter((line) => line[0] !== sign).map((line) => line.slice(1)).join('\n');
    assert.equal(sources.join().split(without('+')).length, 2, `this edit applies in one place:\n${diff}`);
    sources = sources.map((source) => source.replace(without('+'), () => without('-')));
  }
  write(sources);
  return () => write(originals);
}

export async function blockAPuck(t, browser, cluster) {
  const [runner, guard] = [await joinIn(await openTab(t, browser), cluster), await joinIn(await openTab(t, browser), cluster)];
  await put(cluster, guard.session, [10_000, 0]);
  await runner.reach('it knows where the guard is', (now) => now.near[0]?.position_m[0] === 10);
  await runner.page.keyboard.down('ArrowRight');
  const { confirmed } = await runner.reach('it has reached the guard', (now) => now.confirmed.position_m[0] >= 8);
  const after = await runner.reach('it has pressed on', (now) => now.confirmed.tick > confirmed.tick + 100);
  assert.deepEqual(after.confirmed.position_m, [8, 0, 0]);
  await runner.page.keyboard.up('ArrowRight');

  // The plate begins at -9 m, so the guard stops the runner 4 mm short of it.
  await put(cluster, guard.session, [-10_996, 6_000]);
  await put(cluster, runner.session, [-5_000, 6_000]);
  await runner.reach('it knows where the guard is now', (now) => now.near[0]?.position_m[0] === -10.996 && now.confirmed.position_m[2] === 6);
  await runner.page.keyboard.down('ArrowLeft');
  const blocked = await runner.reach('it is blocked again', (now) => now.confirmed.position_m[0] <= -8.996);
  await runner.reach('it has pressed on again', (now) => now.confirmed.tick > blocked.confirmed.tick + 100);
  const headers = { authorization: `Bearer ${cluster.adminToken()}` };
  const saved = await (await fetch(`http://${cluster.servers()[0]}/v1/players/${runner.session}`, { headers })).json();
  assert.deepEqual([saved.view.position, saved.view.events], [[-8_996, 6_000], 0]);
}
