// Only compiled, never run: a game's use of the npm package, and some mistakes that its types catch.

import { Client, World, type Position, type Ticket } from 'surefoot-client';

declare function ticket(): Promise<Ticket>;
declare function draw(at: Position, label?: string): void;

const client = new Client<{ x: number; z: number }, { mode: string }>({ game: 'game.wasm', ticket });
client.steer({ x: 1, z: 0 });
const { predicted } = client.poses();
if (predicted) draw(predicted.position_m, predicted.mode);
for (const [session, pose] of client.neighbours()) draw(pose.position_m, session);
for (const [id, pose] of client.figures()) draw(pose.position_m, id);
client.setViewRate(5);

const world = await World.load<null, { rink_m: number }>({ game: 'game.wasm', seed: 1n });
world.query().rink_m.toFixed();

// @ts-expect-error: these are not the game's controls.
client.steer({ forward: 1 });
// @ts-expect-error: there is no pose until the first state has come.
draw(client.poses().predicted.position_m);
