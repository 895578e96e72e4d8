// The npm package's links and its loop, against a network, a wasm and a clock that are made up.

import assert from 'node:assert/strict';
import { mock, test } from 'node:test';

import { Link } from '../../sdk/js/src/link.js';
import { Module } from '../../sdk/js/src/module.js';

let now = 0;
const sockets = [];
const timers = new Set();

/** A network that drops UDP, where WebTransport hangs until it is closed. */
Object.assign(globalThis, {
  fetch: async () => ({ json: async () => ({}) }),
  WebTransport: class {
    closed = new Promise(() => {});
    ready = new Promise((_, reject) => (this.close = reject));
  },
  WebSocket: class {
    bufferedAmount = 0;
    constructor(url) {
      this.url = url;
      sockets.push(this);
      queueMicrotask(() => this.onopen());
    }
    send() {
      this.isUsed = true;
    }
  },
});
mock.method(performance, 'now', () => now);

/** Runs `work` on a clock that moves only in `wait`. */
async function withClock(work) {
  const add = (timer) => timers.add(timer) && timer;
  const mocks = [
    mock.method(globalThis, 'setTimeout', (run, ms) => add({ run, at: now + ms })),
    mock.method(globalThis, 'setInterval', (run, ms) => add({ run, at: now + ms, every: ms })),
    mock.method(globalThis, 'clearTimeout', (timer) => timers.delete(timer)),
  ];
  await work().finally(() => mocks.forEach((it) => it.mock.restore()));
}

async function wait(ms) {
  for (const end = now + ms; now < end; now += 10) {
    for (const timer of [...timers].filter(({ at }) => at <= now)) {
      if (timer.every) timer.at = now + timer.every;
      else timers.delete(timer);
      timer.run();
    }
    await new Promise(setImmediate);
  }
}

test('where UDP is dropped, only the first link waits for WebTransport', () =>
  withClock(async () => {
    const first = new Link('http://first/', undefined, () => {});
    await wait(3100);
    assert.equal(first.transport, 'WebSocket');

    const spare = new Link('http://spare/', undefined, () => {});
    await wait(100);
    assert.equal(spare.transport, 'WebSocket');

    // A gateway drops a link that is idle.
    sockets.at(-1).onclose();
    await wait(700);
    assert.equal(spare.transport, 'WebSocket');
  }));

test('a page that is sent to a view server which it has no URL for asks for a ticket', () =>
  withClock(async () => {
    let [destination, isDue, snapshot] = ['old:1', false, {}];
    const answers = { step: () => null, snapshot: () => ({}), transmit: () => (isDue = !isDue) && destination };
    mock.method(Module, 'from', async () => ({ call: ({ play }) => ({ value: answers[play?.[1]]?.(), bytes: [] }) }));
    Object.assign(globalThis, { onmessage: null, postMessage: (message) => (snapshot = message.snapshot ?? snapshot) });
    globalThis.crypto ??= (await import('node:crypto')).webcrypto;
    await import('../../sdk/js/src/worker.js');
    const ticket = { relays: {}, views: { 'old:1': 'http://old/' } };
    await onmessage({ data: ['join', { ticket, transport: 'websocket' }] });
    await wait(6000);
    assert.ok(!snapshot.needs_ticket);

    destination = 'new:1';
    await wait(100);
    assert.ok(snapshot.needs_ticket);
    await onmessage({ data: ['renew', { ...ticket, views: { 'new:1': 'http://new/' } }] });
    await wait(6000);
    assert.ok(!snapshot.needs_ticket);
    assert.ok(sockets.some(({ url, isUsed }) => url === 'ws://new/' && isUsed));
  }));
