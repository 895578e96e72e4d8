//! What a player needs from the studio's backend before it can play.

use std::net::SocketAddr;

use surefoot_client::Token;

/// The `token` and the `views` that `/v1/tokens` gave the studio's backend.
#[derive(Clone)]
pub struct Ticket {
    /// It lets one player log in, and says where.
    pub token: Token,
    /// A few view servers. With none that runs, the player sees nobody until the cluster names one.
    pub views: Vec<SocketAddr>,
}

/// Why a ticket, or a part of one, cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTicket {
    /// The environment has no token.
    #[error("SUREFOOT_TOKEN is not set: the server's command `token ID --env` prints one")]
    Missing,
    /// The text is no token.
    #[error("that is not a connect token")]
    Token,
    /// This text is no address.
    #[error("`{0}` is not an address of the form ip:port")]
    Address(String),
    /// A fresh token must be for the same session and world as the first.
    #[error("the token is for another player or world")]
    OtherPlayer,
}

impl Ticket {
    /// Reads a token, and view servers as [`parse_addresses`] does.
    pub fn parse(token: &str, views: &str) -> Result<Ticket, BadTicket> {
        let token = token.parse().map_err(|_| BadTicket::Token)?;
        Ok(Ticket { token, views: parse_addresses(views)? })
    }

    /// Reads `SUREFOOT_TOKEN` and `SUREFOOT_VIEWS`, which `surefoot token ID --env` prints. That
    /// stands in for a backend during development.
    pub fn from_env() -> Result<Ticket, BadTicket> {
        let token = std::env::var("SUREFOOT_TOKEN").map_err(|_| BadTicket::Missing)?;
        Ticket::parse(&token, &std::env::var("SUREFOOT_VIEWS").unwrap_or_default())
    }
}

/// Reads any number of `ip:port`, with commas between them.
pub fn parse_addresses(list: &str) -> Result<Vec<SocketAddr>, BadTicket> {
    let texts = list.split(',').map(str::trim).filter(|text| !text.is_empty());
    texts.map(|text| text.parse().map_err(|_| BadTicket::Address(text.into()))).collect()
}

#[test]
fn a_list_may_be_empty_and_a_bad_address_is_named() {
    assert_eq!(parse_addresses(""), Ok(Vec::new()));
    assert_eq!(parse_addresses("127.0.0.1:1, [::1]:2").unwrap().len(), 2);
    assert_eq!(parse_addresses("127.0.0.1:1,host"), Err(BadTicket::Address("host".into())));
}
