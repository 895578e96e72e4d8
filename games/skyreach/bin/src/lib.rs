//! What the programs that only tests and trials run have in common.

pub mod next;
