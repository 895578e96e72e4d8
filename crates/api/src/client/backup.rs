//! The client's calls for a backup and a restore, beside the export and the import of players.

use std::collections::BTreeMap;

use reqwest::Method;
use surefoot_game::Identity;
use surefoot_wire::ShardId;

use super::{AdminClient, AdminError};
use crate::{
    EventsImport, EventsImported, ExportedFacts, Fact, FactsImport, Player, RestoreStart,
    UnreadEvents,
};

impl AdminClient {
    /// Every fact, as they all were at one moment.
    pub fn export_facts(&self) -> Result<ExportedFacts, AdminError> {
        self.get("/v1/export-facts")
    }

    /// All of a shard's unread events. It acknowledges none.
    pub fn export_events(&self, shard: ShardId) -> Result<UnreadEvents, AdminError> {
        self.get(&format!("/v1/shards/{}/events", shard.0))
    }

    /// Puts exported events in front of a shard's own. It takes one such call in each era.
    pub fn import_events(
        &self,
        shard: ShardId,
        unread: &UnreadEvents,
        how: EventsImport,
    ) -> Result<EventsImported, AdminError> {
        let path = format!("/v1/shards/{}/events", shard.0);
        self.change(Method::PUT, &path, |it| it.query(&how).json(unread), |it| it.json())
    }

    /// Which of up to 4,096 exported facts the cluster's game cannot read, and why.
    pub fn try_facts(&self, facts: &[&Fact]) -> Result<BTreeMap<String, String>, AdminError> {
        // Each fact on which the game crashes ends a server.
        Ok(self.post_to_one("/v1/try-facts", |it| it.json(facts), Self::send_plain)?.json()?)
    }

    /// The same for the states of exported players, by their IDs.
    pub fn try_players(&self, players: &[Player]) -> Result<BTreeMap<String, String>, AdminError> {
        Ok(self.post_to_one("/v1/try-players", |it| it.json(players), Self::send_plain)?.json()?)
    }

    /// Puts up to 4,096 exported facts back, all together.
    pub fn import_facts(&self, facts: &[&Fact], how: FactsImport) -> Result<(), AdminError> {
        self.change(Method::POST, "/v1/import-facts", |it| it.query(&how).json(facts), Ok).map(drop)
    }

    /// Each shard's present moment, and who is connected.
    pub fn restore_start(&self) -> Result<RestoreStart, AdminError> {
        self.get("/v1/restore-start")
    }

    /// The identities that the cluster's game had before patches.
    pub fn former_games(&self) -> Result<Vec<Identity>, AdminError> {
        self.get("/v1/former-games")
    }
}
