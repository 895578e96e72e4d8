# Serving the queue after a stall

A worker served its queue oldest first, so fresh inputs waited behind those that were late anyway. It now reads the whole queue, and serves it player by player: see `crates/server/src/worker/triage.rs`.
