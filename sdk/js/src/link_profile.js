// A bad network, for trying a game on one: one direction of it.

export class LinkProfile {
  #waiting = [];
  delayMs = 0;
  loss = 0;

  put(now, packet) {
    if (Math.random() >= this.loss) this.#waiting.push({ sent: now, packet });
  }

  *arrived(now) {
    while (this.#waiting[0]?.sent + this.delayMs <= now) yield this.#waiting.shift().packet;
  }
}
