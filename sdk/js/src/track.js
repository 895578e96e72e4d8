// A player's recent poses, and the pose at any moment between them.

const KEEP = 32;
/** Further than this between two poses is a teleport, and not a flight. */
const CUT_M = 40;

const distance = (a, b) => Math.hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]);

export class Track {
  #samples = [];

  get newest() {
    return this.#samples.at(-1)?.time;
  }

  add(time, pose) {
    while (this.newest >= time) this.#samples.pop();
    if (this.#samples.push({ time, pose }) > KEEP) this.#samples.shift();
  }

  at(time) {
    const index = this.#samples.findIndex((sample) => sample.time >= time);
    if (index <= 0) return this.#samples.at(index)?.pose;
    const [before, after] = [this.#samples[index - 1], this.#samples[index]];
    const [from, to] = [before.pose.position_m, after.pose.position_m];
    if (distance(from, to) > CUT_M) return after.pose;
    const part = (time - before.time) / (after.time - before.time);
    const pose = { ...after.pose, position_m: from.map((along, axis) => along + (to[axis] - along) * part) };
    if ('guessed_m' in pose) pose.guessed_m = before.pose.guessed_m.map((along, axis) => along + (pose.guessed_m[axis] - along) * part);
    if ('world_time' in pose) pose.world_time -= (pose.world_time - before.pose.world_time) * (1 - part);
    if (after.pose.tick === after.pose.world_time) pose.tick = pose.world_time;
    return pose;
  }
}
