export { Client } from './client.js';
export { World } from './world.js';
