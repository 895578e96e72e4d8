// The wasm build and the native build must step to the same bytes, or every state would correct.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { Module } from '../../sdk/js/src/module.js';
import { built } from './built.js';

const PLAYERS = 100;
const STEPS = 1000;
const [COMMAND_BYTES, INPUT_BYTES, STATE_BYTES] = [16, 6, 1200];
const MODE_AT = 22;
const METRE = 1 << 14;
const TELEPORT = 1;
const HAS_COMMAND = Buffer.of(1);

const randomBytes = (label, outputLength) =>
  createHash('shake256', { outputLength }).update(label).digest();

// Every input is random. But noise alone only jitters on the spot, so most players keep the same
// stick and buttons for a while, and half begin in the sky, where the islands and updrafts are.
function script(player) {
  const steps = [];
  const holdFor = [1, 8, 40, 150][player % 4];
  for (let step = 0; step < STEPS; step++) {
    const fresh = randomBytes(`${player} ${step}`, 32);
    const input = randomBytes(`${player} held ${Math.floor(step / holdFor)}`, INPUT_BYTES);
    input[0] = fresh[16];
    const command = fresh[17] === 0 ? fresh.subarray(0, COMMAND_BYTES) : Buffer.alloc(COMMAND_BYTES);
    if (step === 0 && player % 8 >= 4) {
      const [x, y, z] = [fresh[18] * 4, 90 + fresh[19] / 2, fresh[20] * -4].map((m) => m * METRE);
      [TELEPORT, x, y, z].forEach((word, index) => command.writeInt32LE(word, 4 * index));
    }
    steps.push(HAS_COMMAND, command, input);
  }
  return Buffer.concat(steps);
}

test('wasm and native give the same bytes over 100,000 random inputs', async () => {
  const module = await Module.from(readFileSync(new URL('../game.wasm', import.meta.url)));
  const modes = new Set();
  for (let player = 0; player < PLAYERS; player++) {
    const [seed, session] = new BigUint64Array(new Uint8Array(randomBytes(`${player}`, 16)).buffer);
    const input = script(player);
    const options = { input, maxBuffer: Infinity };
    const native = execFileSync(built('examples/replay'), [`${seed}`, `${session}`], options);
    const wasm = module.call({ replay: { seed: `${seed}`, session: `${session}` } }, input).bytes;
    assert.deepEqual([wasm.length, native.length], [STEPS * STATE_BYTES, STEPS * STATE_BYTES]);
    const at = wasm.findIndex((byte, index) => byte !== native[index]);
    const place = `step ${Math.floor(at / STATE_BYTES)}, byte ${at % STATE_BYTES}`;
    assert.equal(at, -1, `player ${player} differs at ${place}`);
    for (let step = 0; step < STEPS; step++) modes.add(wasm[step * STATE_BYTES + MODE_AT]);
  }
  assert.equal(modes.size, 5, 'the inputs should reach every mode of movement');
});
