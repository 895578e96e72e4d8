// Joins the world, and draws it every frame. `?transport=` and `?quality=` override the choices.

import { Client, World } from 'surefoot-client';

import * as backend from './backend.js';
import { Controls } from './controls.js';
import { $, Hud, setTrouble, toast } from './hud.js';
import { Stage } from './scene/stage.js';
import { isPredicting, wireTools } from './tools.js';

const GAME = 'game.wasm';
const LOCATE_EVERY_MS = 400;
/** So near that no crowd hides two new tabs from each other. */
const BEGIN_WITHIN_M = 10;

const options = new URLSearchParams(location.search);
const drawId = () => 2 ** 32 + crypto.getRandomValues(new Uint32Array(1))[0];

export let client;

async function ticket(session) {
  for (;;) {
    try {
      const ticket = await backend.ticket(session);
      setTrouble('ticket');
      return ticket;
    } catch (error) {
      setTrouble('ticket', 'Waiting for the cluster', error.message);
      await new Promise((resolve) => setTimeout(resolve, 500));
    }
  }
}

/** The rules spread new players further than they see, by their IDs. */
function drawIdNearTheOrigin(world) {
  for (;;) {
    const id = drawId();
    if (Math.hypot(...world.query({ spawn: id })) < BEGIN_WITHIN_M) return id;
  }
}

/** Shows the owner. A client cannot know why no state comes, so the page then asks the cluster. */
async function watchShard(session, hud) {
  for (;;) {
    const tick = client.latest.confirmed?.tick;
    await new Promise((resolve) => setTimeout(resolve, LOCATE_EVERY_MS));
    const isHeldUp = () => client.latest.confirmed?.tick === tick;
    if (!isHeldUp()) setTrouble('stall');
    try {
      const location = await backend.locate(session);
      hud.showLocation(location);
      const { because } = isHeldUp() ? await backend.health(location.shard) : {};
      const detail = `Nothing that you do is saved: ${because}. \`surefoot status\` says how to go on.`;
      setTrouble('stall', because && `Shard ${location.shard}, which has your player, is stalled`, detail);
    } catch (error) {
      // That is how `fetch` fails. If only the servers are silent, what was last said still stands.
      const isStopped = error instanceof TypeError && isHeldUp();
      if (isStopped) setTrouble('stall', 'The cluster does not answer', 'If `up` has stopped, start it again. This page then goes on by itself.');
    }
  }
}

async function main() {
  const { world_seed, local } = await ticket(sessionStorage.session ?? drawId());
  const world = await World.load({ game: GAME, seed: world_seed });
  // A tab is one player, and a reload carries on from that player's saved state.
  const session = `${(sessionStorage.session ??= drawIdNearTheOrigin(world))}`;
  const shapes = { height: (x, z) => world.query({ height: [x, z] }), sky: (x, z) => world.query({ sky: [x, z] }) };
  const stage = new Stage($('view'), shapes, options.get('quality'));
  client = new Client({ game: GAME, ticket: () => ticket(session), transport: options.get('transport') ?? undefined });
  await client.started;
  const controls = new Controls($('view'), (input) => client.steer(input));
  const hud = new Hud(client);
  wireTools({ session, client, controls }, local);
  watchShard(session, hud);
  toast('Welcome to Skyreach', 'Run into a swirling column, then jump and hold Space to ride it up to the islands.');

  stage.everyFrame((seconds) => {
    controls.advance(seconds);
    const { predicted, confirmed } = client.poses();
    if (!predicted) return;
    const me = isPredicting() ? predicted : confirmed;
    stage.draw(seconds, { me, ghost: confirmed, others: client.neighbours(), aim: controls });
  });
}

main().catch((error) => {
  $('status').textContent = 'failed';
  setTrouble('start', 'Skyreach could not start', error.message);
  throw error;
});
