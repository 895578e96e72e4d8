// Where cargo left the programs that the tests run. `cargo xtask test` builds them first.

import { join } from 'node:path';
import { fileURLToPath } from 'node:url';

export const target = process.env.CARGO_TARGET_DIR ?? fileURLToPath(new URL('../../target', import.meta.url));

export const built = (name) => join(target, 'debug', name);
