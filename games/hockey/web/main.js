// Hockey's page, seen from above. `../client/src/lib.rs` is the other side of `steer` and `query`.

import { Client, World } from 'surefoot-client';

const FILES = { game: 'game.wasm', worldFile: 'play/world' };
const PIXELS_PER_METRE = 50;
/** A body that is nearer than this is shown as touched. */
const TOUCHES_WITHIN_M = 0.05;
const $ = (id) => document.getElementById(id);

/** A tab is one player. */
const session = (sessionStorage.session ??= 2 ** 32 + crypto.getRandomValues(new Uint32Array(1))[0]);

/** `up` stands in for a studio's backend. */
async function post(action) {
  const response = await fetch(`play/${session}/${action}`, { method: 'POST' });
  if (!response.ok) throw new Error((await response.json()).error);
  return response.json();
}

async function ticket() {
  for (let hasWaited = false; ; hasWaited = true) {
    try {
      const given = await post('ticket');
      if (hasWaited) $('news').value = '';
      return given;
    } catch (error) {
      $('news').value = `Waiting for the cluster: ${error.message}`;
      await new Promise((resolve) => setTimeout(resolve, 500));
    }
  }
}

export const client = new Client({ ...FILES, ticket });

async function kill() {
  if (!['playing', 'searching'].includes(client.latest.status)) throw new Error('this tab is not playing');
  $('news').value = 'Killing your server…';
  return `Killed server ${await post('kill-owner')}.`;
}

$('kill').onclick = async () => {
  $('kill').blur();
  $('kill').disabled = true;
  $('news').value = await kill().catch((error) => `No server was killed: ${error.message}.`);
  $('kill').disabled = false;
};
$('lag').onchange = () => {
  client.degradeLink({ lagMs: Number($('lag').value) });
  $('lag').blur();
};
$('lag').onchange();

const keys = new Set();
function steer() {
  const [x, z] = [keys.has('ArrowRight') - keys.has('ArrowLeft'), keys.has('ArrowDown') - keys.has('ArrowUp')];
  client.steer({ x, z, shove: keys.has('Space'), brace: keys.has('KeyB'), carry: keys.has('KeyC'), ride: keys.has('KeyR') });
}
onkeydown = (event) => {
  // These keys are the game's, even if the menu or the button has the focus.
  if (/^(Arrow|Space)/.test(event.code)) event.preventDefault();
  steer(keys.add(event.code));
};
onkeyup = ({ code }) => steer(keys.delete(code));
onblur = () => steer(keys.clear());

const world = await World.load({ ...FILES, seed: (await client.started).world_seed });
const { radius_m, boards_m, wall_m, door_m, door_every_m } = world.query();
const { width, height } = $('view');
const pen = $('view').getContext('2d');

function drawRink([x, , z]) {
  pen.fillStyle = '#dcebf5';
  pen.fillRect(-boards_m, -boards_m, 2 * boards_m, 2 * boards_m);
  pen.fillStyle = '#c5d9e8';
  for (let away = -14; away <= 14; away += 2) {
    pen.fillRect(2 * Math.round(x / 2) + away, -boards_m, 0.03, 2 * boards_m);
    pen.fillRect(-boards_m, 2 * Math.round(z / 2) + away, 2 * boards_m, 0.03);
  }
  pen.fillStyle = '#2c3f52';
  const door = door_every_m * Math.round(z / door_every_m);
  for (const side of [-1, 1]) pen.fillRect(-wall_m, door + side * door_m, 2 * wall_m, side * (door_every_m - 2 * door_m));
}

/** A rider is above the ice, and is drawn small so that its mount shows. */
function drawSkater({ position_m: [x, y, z], heading, braces, shoves, carries }, colour) {
  const radius = y > 0 ? radius_m * 0.6 : radius_m;
  const circle = (style, reach, lineWidth, [from, to] = [0, 2 * Math.PI]) => {
    Object.assign(pen, { fillStyle: style, strokeStyle: style, lineWidth });
    pen.beginPath();
    pen.arc(x, z, reach, from, to);
    pen[lineWidth ? 'stroke' : 'fill']();
  };
  circle(colour, radius, 0);
  circle('#ffffff', radius * 0.55, 0.08, [heading - 0.7, heading + 0.7]);
  if (braces) circle('#101820', radius - 0.04, 0.08);
  if (carries) circle('#2e9e5b', radius + 0.05, 0.08);
  if (shoves) circle('#d9534f66', radius * 2, 0.1);
}

/** If every other skater is off the screen, points to the nearest. */
function drawWayBack([x, , z], others) {
  const ways = others.map(([, { position_m }]) => [position_m[0] - x, position_m[2] - z]);
  const [nearest] = ways.sort((a, b) => Math.hypot(...a) - Math.hypot(...b));
  const isShown = ([dx, dz]) => Math.max(Math.abs(dx) / width, Math.abs(dz) / height) * PIXELS_PER_METRE < 0.5;
  if (!nearest || ways.some(isShown)) return;
  const bearing = Math.atan2(nearest[1], nearest[0]);
  pen.fillStyle = '#4a7fb5';
  pen.beginPath();
  for (const [turn, reach] of [[0, 3], [0.15, 2.2], [-0.15, 2.2]]) pen.lineTo(x + reach * Math.cos(bearing + turn), z + reach * Math.sin(bearing + turn));
  pen.fill();
}

function describe({ status, needs_update, progress_losses, round_trip_ms, corrections = 0, marks = 0, mount }, inSight) {
  if (needs_update) return 'The cluster now runs other rules or another game: reload this page.';
  const trip = round_trip_ms ? `${round_trip_ms.toFixed(0)} ms round trip` : '';
  const parts = [status, trip, `${inSight} in sight`, `${corrections} corrections`, `${marks} marked steps`, mount && 'riding', progress_losses && 'saved progress was lost'];
  return parts.filter(Boolean).join(' · ');
}

requestAnimationFrame(function frame() {
  const [{ predicted }, others] = [client.poses(), client.neighbours()];
  pen.reset();
  if (predicted) {
    const [x, , z] = predicted.position_m.map((metres) => metres * PIXELS_PER_METRE);
    pen.setTransform(PIXELS_PER_METRE, 0, 0, PIXELS_PER_METRE, width / 2 - x, height / 2 - z);
    drawRink(predicted.position_m);
    const touched = new Set(client.latest.near.filter((it) => it.gap_m < TOUCHES_WITHIN_M).map((it) => it.session));
    const skaters = others.map(([id, pose]) => [pose, touched.has(id) ? '#d9534f' : '#4a7fb5']);
    skaters.push([predicted, '#f0a818']);
    for (const [pose, colour] of skaters.sort(([a], [b]) => a.position_m[1] - b.position_m[1])) drawSkater(pose, colour);
    drawWayBack(predicted.position_m, others);
  }
  $('status').textContent = describe(client.latest, others.length);
  requestAnimationFrame(frame);
});
