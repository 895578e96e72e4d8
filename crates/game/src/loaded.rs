//! A game whose world has been built, together with its identity.

use std::ops::Deref;
use std::sync::Arc;

use crate::fingerprint::{Findings, Portable, fingerprint};
use crate::{Game, Identity, Supervisor};

/// A [`Game`] that is ready to play, and its [`Identity`].
///
/// Making one hashes the world's file and runs a few thousand steps. A clone shares that work, so
/// a program with many clients makes one and lends it to all of them.
pub struct Loaded<G> {
    game: Arc<G>,
    world_seed: u64,
    identity: Identity,
    extrapolation: u32,
}

impl<G: Game> Loaded<G> {
    /// Builds the world from its seed alone, with [`Game::new`].
    pub fn new(world_seed: u64) -> Self {
        Loaded::from_built(G::new(world_seed), world_seed, &[])
    }

    /// Builds the world from the bytes of the studio's file, with [`Game::load`]. No bytes mean
    /// that there is no file.
    pub fn load(world_seed: u64, world_file: &[u8]) -> Result<Self, String> {
        Loaded::load_under(Arc::new(Portable), world_seed, world_file)
    }

    /// Like [`Loaded::load`], for a program that outlives a crash in the game's code.
    pub fn load_under(
        supervisor: Arc<dyn Supervisor>,
        world_seed: u64,
        world_file: &[u8],
    ) -> Result<Self, String> {
        let game = if world_file.is_empty() {
            G::new(world_seed)
        } else {
            G::load(world_seed, world_file)?
        };
        let (loaded, verdict) = Loaded::identify(game, supervisor, world_seed, world_file);
        Ok(verdict.map(|()| loaded)?)
    }

    /// Takes a game that the caller has built from this seed and this file.
    pub fn from_built(game: G, world_seed: u64, world_file: &[u8]) -> Self {
        Loaded::identify(game, Arc::new(Portable), world_seed, world_file).0
    }

    fn identify(
        game: G,
        supervisor: Arc<dyn Supervisor>,
        world_seed: u64,
        world_file: &[u8],
    ) -> (Self, Result<(), &'static str>) {
        let game = Arc::new(game);
        let Findings { rules, extrapolation, verdict } = fingerprint(&game, supervisor);
        let identity = Identity::of(&*game, rules, world_seed, world_file);
        (Loaded { game, world_seed, identity, extrapolation }, verdict)
    }

    /// The game alone.
    pub fn shared(&self) -> Arc<G> {
        self.game.clone()
    }

    /// The seed that the world was built from.
    pub fn world_seed(&self) -> u64 {
        self.world_seed
    }

    /// What must match the cluster's.
    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// The fingerprint of its [`Game::extrapolate`], or 0 if it has none, or one that has failed.
    pub fn extrapolation(&self) -> u32 {
        self.extrapolation
    }
}

impl<G> Clone for Loaded<G> {
    fn clone(&self) -> Self {
        Loaded { game: self.game.clone(), ..*self }
    }
}

impl<G> Deref for Loaded<G> {
    type Target = G;

    fn deref(&self) -> &G {
        &self.game
    }
}
