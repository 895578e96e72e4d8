// The client's loop. It has a thread of its own, so inputs leave every 10 ms however slowly the
// page draws, and in a hidden tab too. `client.js` is the page's end of it.

import init, { Player } from '../../pkg/skyreach_wasm.js';
import * as backend from '../backend.js';
import { Link } from './link.js';
import { LinkProfile } from './link_profile.js';

const PUMP_EVERY_MS = 4;
const NEIGHBOURS_EVERY_MS = 15;
const SPRINT = 2;
/** The hack makes this many inputs for each that is due. */
const HACK_RATE = 3;

const [up, down] = [new LinkProfile(), new LinkProfile()];
const links = new Map();
let player, session, relays, views, transport, endpoint;
let controls = { yaw: 0, pitch: 0, forward: 0, right: 0, buttons: 0 };
/** Buttons pressed since the last input: a tap between two ticks still counts. */
let tapped = 0;
let hack = { inputsLeft: 0 };
let reportedAt = 0;
let neighboursAt = 0;

function linkTo(endpoint) {
  if (!links.has(endpoint)) {
    const receive = (bytes) => {
      down.put(performance.now(), { endpoint, bytes });
      pump();
    };
    links.set(endpoint, new Link(relays[endpoint] ?? views[endpoint], transport, receive));
  }
  return links.get(endpoint);
}

function pushInput(now, { yaw, pitch, forward, right, buttons }) {
  player.push_input(now, yaw, pitch, forward, right, buttons | tapped);
  tapped = 0;
}

/** Tells the page how things stand at `at`, on a clock that both threads share. */
function report(now, at) {
  reportedAt = now;
  const snapshot = JSON.parse(player.snapshot(now));
  postMessage({ ...snapshot, at: performance.timeOrigin + at, transport: links.get(endpoint)?.transport });
}

function makeInputs(now) {
  for (; hack.inputsLeft > 0 && hack.next <= now; hack.inputsLeft--, hack.next += 10 / HACK_RATE) {
    pushInput(now, { ...controls, forward: 1, buttons: controls.buttons | SPRINT });
    report(now, hack.next);
  }
  for (let due; (due = player.input_due(now)) !== undefined; ) {
    pushInput(now, controls);
    report(now, due);
  }
}

function pump() {
  const now = performance.now();
  for (const packet of down.arrived(now)) {
    if (packet.endpoint in views) player.handle_view(now, packet.endpoint, packet.bytes);
    else if (player.handle_datagram(now, packet.endpoint, packet.bytes)) endpoint = packet.endpoint;
  }
  makeInputs(now);
  for (let datagram; (datagram = player.poll_transmit(now)); datagram.free()) {
    up.put(now, { endpoint: datagram.endpoint, bytes: datagram.bytes });
  }
  for (const packet of up.arrived(now)) linkTo(packet.endpoint).send(packet.bytes);
  if (now - reportedAt > 20) report(now, now);
  if (now - neighboursAt >= NEIGHBOURS_EVERY_MS) {
    neighboursAt = now;
    postMessage({ at: performance.timeOrigin + now, neighbours: JSON.parse(player.neighbours(now)) });
  }
  if (player.take_needs_token()) renewToken();
}

async function renewToken() {
  try {
    const ticket = await backend.ticket(session);
    ({ relays, views } = ticket);
    player.set_view_servers(Object.keys(views));
    player.set_token(performance.now(), ticket.token);
  } catch {
    setTimeout(renewToken, 1000);
  }
}

const handlers = {
  async join(joining) {
    ({ session, relays, views, transport } = joining);
    await init();
    player = new Player(performance.now(), joining.token, crypto.getRandomValues(new Uint8Array(64)));
    player.set_view_servers(Object.keys(views));
    setInterval(pump, PUMP_EVERY_MS);
  },
  steer(newer) {
    controls = newer;
    tapped |= newer.buttons;
  },
  linkProfile({ lagMs, loss }) {
    for (const direction of [up, down]) Object.assign(direction, { delayMs: lagMs / 2, loss });
  },
  hack(inputs) {
    hack = { inputsLeft: inputs, next: performance.now() };
  },
};

onmessage = ({ data: [name, argument] }) => handlers[name](argument);
