// Joins the world, and draws it every frame. `?transport=` and `?quality=` override the choices.

import { Client, World } from 'surefoot-client';

import * as backend from './backend.js';
import { Controls } from './controls.js';
import { $, Hud, toast } from './hud.js';
import { Stage } from './scene/stage.js';
import { isPredicting, wireTools } from './tools.js';

const GAME = 'game.wasm';
const LOCATE_EVERY_MS = 400;

const options = new URLSearchParams(location.search);
/** A tab is one player, and a reload carries on from that player's saved state. */
const session = (sessionStorage.session ??= 2 ** 32 + crypto.getRandomValues(new Uint32Array(1))[0]).toString();

export const client = new Client({ game: GAME, ticket, transport: options.get('transport') ?? undefined });

async function ticket() {
  for (;;) {
    try {
      return await backend.ticket(session);
    } catch (error) {
      toast('Waiting for the cluster', error.message);
      await new Promise((resolve) => setTimeout(resolve, 500));
    }
  }
}

async function main() {
  const { world_seed, local } = await client.started;
  const world = await World.load({ game: GAME, seed: world_seed });
  const shapes = { height: (x, z) => world.query({ height: [x, z] }), sky: (x, z) => world.query({ sky: [x, z] }) };
  const stage = new Stage($('view'), shapes, options.get('quality'));
  const controls = new Controls($('view'), (input) => client.steer(input));
  const hud = new Hud(client);
  wireTools({ session, client, controls }, local);
  setInterval(() => backend.locate(session).then(hud.showLocation, () => {}), LOCATE_EVERY_MS);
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
  toast('Skyreach could not start', error.message);
  throw error;
});
