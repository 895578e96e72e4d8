import assert from 'node:assert/strict';
import { test } from 'node:test';

import { Track } from '../../sdk/js/src/track.js';

function halfway(from, to) {
  const track = new Track();
  track.add(0, { ...from, position_m: [0, 0, 0] });
  track.add(50, { ...to, position_m: [1, 0, 0] });
  return track.at(25);
}

test("a neighbour's tick is the moment at which it is drawn", () => {
  const at = (tick) => ({ tick, world_time: tick });
  assert.deepEqual(halfway(at(100), at(105)), { ...at(102.5), position_m: [0.5, 0, 0] });
});

test("the player's own tick stays a count of steps", () => {
  assert.equal(halfway({ tick: 1, world_time: 100 }, { tick: 6, world_time: 105 }).tick, 6);
});
