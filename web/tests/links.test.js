// The npm package's links and its loop, against a network, a wasm and a clock that are made up.

import assert from 'node:assert/strict';
import { mock, test } from 'node:test';

import { Client } from '../../sdk/js/src/client.js';
import { Link } from '../../sdk/js/src/link.js';
import { Module } from '../../sdk/js/src/module.js';

let now = 0;
const sockets = [];
const timers = new Set();
const absent = new Set();

/** A network that drops UDP, where WebTransport hangs until it is closed. */
Object.assign(globalThis, {
  fetch: async (url) => (absent.has(url?.host) ? Promise.reject() : { json: async () => ({ full: url?.host === 'full' }) }),
  WebTransport: class {
    closed = new Promise(() => {});
    ready = new Promise((_, reject) => (this.close = reject));
  },
  WebSocket: class {
    bufferedAmount = 0;
    constructor(url) {
      this.url = url;
      sockets.push(this);
      if (url.includes('full') || absent.has(new URL(url).host)) queueMicrotask(() => this.close());
      else if (!url.includes('hangs')) queueMicrotask(() => this.onopen());
    }
    send() {
      this.isUsed = true;
    }
    close() {
      this.isClosed = true;
      this.onerror();
      this.onclose();
    }
  },
});
mock.method(performance, 'now', () => now);

const madeTo = (host) => sockets.filter(({ url }) => url === `ws://${host}/`);
const openTo = (host) => madeTo(host).filter(({ isClosed }) => !isClosed);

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

    // The backend holds a URL back, and is asked ever less often.
    destination = 'withheld:1';
    let asked = 0;
    for (let second = 0; second < 60; second++, await wait(1000)) {
      if (snapshot.needs_ticket && ++asked) await onmessage({ data: ['renew', { ...ticket, views: { 'new:1': 'http://new/' } }] });
    }
    assert.equal(asked, 3);
    destination = 'new:1';

    // The same endpoint gets another URL.
    await onmessage({ data: ['renew', { ...ticket, views: { 'new:1': 'http://moved/' } }] });
    await wait(100);
    assert.ok(openTo('moved')[0].isUsed);
    assert.deepEqual([...openTo('old'), ...openTo('new')], []);

    // A backend's error is no ticket.
    globalThis.reportError = mock.fn();
    await onmessage({ data: ['renew', { error: 'try again' }] });
    await wait(3000);
    assert.ok(reportError.mock.callCount() === 1 && openTo('moved').length);

    // At one view a second, a view server is silent in between.
    const [slow, made] = [openTo('moved').at(-1), madeTo('moved').length];
    for (let second = 0; second < 5; second++, await wait(1000)) slow.onmessage({ data: [] });
    assert.equal(madeTo('moved').length, made);
  }));

test('a login at a full gateway is refused', () =>
  withClock(async () => {
    const [join, heard] = [Uint8Array.of(1, 6, 0, 11, 12, 13, 14, 15, 16, 17, 18, 99), []];
    let isDue = false;
    const call = ({ play: [, name] = [] }, bytes) => {
      if (name?.receive) heard.push([...bytes]);
      return name === 'transmit' ? { value: (isDue = !isDue) && 'relay:1', bytes: join } : { value: null };
    };
    mock.method(Module, 'from', async () => ({ call }));
    await onmessage({ data: ['join', { ticket: { relays: { 'relay:1': 'http://full/' } }, transport: 'websocket' }] });
    await wait(700);
    assert.deepEqual(heard[0], [5, 11, 12, 13, 14, 15, 16, 17, 18, 1]);
  }));

test("a page whose play has ended gives its gateways' slots back", () =>
  withClock(async () => {
    for (const [nth, ending] of ['kicked', 'logged in elsewhere', 'quarantined'].entries()) {
      const [relay, view] = [`relay-${nth}`, `view-${nth}`];
      let [status, due] = ['playing', [relay, view]];
      const answers = { step: () => null, snapshot: () => ({ status }), transmit: () => due.pop() };
      mock.method(Module, 'from', async () => ({ call: ({ play }) => ({ value: answers[play?.[1]]?.(), bytes: [] }) }));
      const ticket = { relays: { [relay]: `http://${relay}/` }, views: { [view]: `http://${view}/` } };
      await onmessage({ data: ['join', { ticket, transport: 'websocket' }] });
      await wait(1000);
      assert.deepEqual([openTo(relay).length, openTo(view).length], [1, 1]);
      status = ending;
      await wait(25_000);
      assert.deepEqual([...openTo(relay), ...openTo(view)], [], ending);
    }
  }));

async function keepSending(link, ms, afterEach = () => {}) {
  for (const end = now + ms; now < end; await wait(50)) {
    link.send([]);
    afterEach();
  }
}

test('beside a silent connection a second is opened, ever less often, and whichever answers is kept', () =>
  withClock(async () => {
    for (const answerer of [0, 1]) {
      const host = `silent-${answerer}`;
      const link = new Link(`http://${host}/`, 'websocket', () => {});
      await keepSending(link, 1000);
      assert.equal(openTo(host).length, 2);
      await keepSending(link, 30_000, () => assert.ok(openTo(host).length <= 2));
      assert.ok(madeTo(host).length < 14);
      await wait(10);

      const [kept, made] = [openTo(host)[answerer], madeTo(host).length];
      kept.onmessage({ data: [] });
      await keepSending(link, 20_000, () => kept.onmessage({ data: [] }));
      assert.deepEqual([openTo(host), madeTo(host).length], [[kept], made]);
    }
  }));

test('an idle link always has a connection that its gateway has not yet ended', () =>
  withClock(async () => {
    new Link('http://idle/', 'websocket', () => {});
    await wait(9500);
    assert.deepEqual(openTo('idle'), madeTo('idle').slice(1));
    assert.equal(openTo('idle').length, 1);
  }));

// Chromium holds all of a page's new WebSockets back for seconds, once about 16 have failed.
test('an absent gateway costs few WebSockets, and is found within a second of its return', () =>
  withClock(async () => {
    absent.add('rebooting');
    const link = new Link('http://rebooting/', 'websocket', () => {});
    await wait(70_000);
    assert.equal(madeTo('rebooting').length, 3);
    absent.clear();
    await wait(600);
    assert.equal(link.transport, 'WebSocket');
  }));

test('a WebSocket that never opens is given up for another', () =>
  withClock(async () => {
    new Link('http://hangs/', 'websocket', () => {});
    await wait(6000);
    assert.deepEqual([madeTo('hangs').length, openTo('hangs').length], [2, 1]);
  }));

test('a request for a ticket that never ends does not prevent the next', () =>
  withClock(async () => {
    const worker = { postMessage() {} };
    globalThis.Worker = function () {
      return worker;
    };
    let asked = 0;
    new Client({ ticket: () => (asked++ ? new Promise(() => {}) : {}) });
    for (let second = 0; second < 15; second++, await wait(1000)) worker.onmessage({ data: { snapshot: { needs_ticket: true } } });
    assert.equal(asked, 3);
  }));

test('a page draws on time, whatever its date and however late its thread began', async () => {
  for (const threadBeganAt of [0, 60_000, -60_000]) {
    const worker = { postMessage() {} };
    globalThis.Worker = function () {
      return worker;
    };
    const client = new Client({ ticket: () => ({}) });
    // The player moves a metre in each millisecond. Every other report waits for a busy page.
    for (let report = 0; report < 50; report++) {
      const [at, position_m] = [(now += 10) - threadBeganAt, [now, 0, 0]];
      const waitedMs = report % 2 ? 0 : 8;
      now += waitedMs;
      worker.onmessage({ data: { sentAt: at, snapshot: { at, predicted: {}, confirmed: { position_m }, drawn_m: position_m } } });
      worker.onmessage({ data: { sentAt: at, neighbours: [[7, { position_m }]], figures: [] } });
      now -= waitedMs;
    }
    assert.equal(client.poses().predicted.position_m[0], now - 16);
    assert.equal(client.neighbours()[0][1].position_m[0], now - 32);
    assert.equal(client.latest.at, performance.timeOrigin + now);
  }
});
