//! Puck's client as a shared library, for an engine that is written in C or C++.

surefoot::c::export_game!(puck_game, puck::Puck);
