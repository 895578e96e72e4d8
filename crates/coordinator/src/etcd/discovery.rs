//! Following the members of etcd that the configuration does not list.
//!
//! If every server were connected to one member alone, its crash would be a break for all. Members
//! are added and replaced while servers run, so etcd is asked for them again and again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep};

use super::proto::ListedMember;
use super::{Etcd, Member, REDIAL_PAUSE};

const ASK_EVERY: Duration = Duration::from_secs(2);
const LISTED_ANSWER_WITHIN: Duration = Duration::from_secs(30);

impl Etcd {
    pub(super) async fn follow_unlisted(&self) -> Result<()> {
        let (mut following, began) = (FuturesUnordered::new(), Instant::now());
        let mut asking = Box::pin(self.ask_for_members(Duration::ZERO));
        loop {
            tokio::select! {
                Some(ended) = following.next() => ended?,
                members = &mut asking => {
                    let urls = self.unlisted_urls(&members, began.elapsed() < LISTED_ANSWER_WITHIN);
                    let added = self.set_unlisted(&urls);
                    let follow = |it: Arc<Member>| async move { self.keep_following(&it).await };
                    following.extend(added.into_iter().map(follow));
                    asking.set(self.ask_for_members(ASK_EVERY));
                }
            }
        }
    }

    async fn ask_for_members(&self, after: Duration) -> Vec<ListedMember> {
        sleep(after).await;
        loop {
            if let Some(connection) = self.members().find_map(|it| self.connection_to(&it))
                && let Ok(members) = connection.members().await
            {
                return members;
            }
            sleep(REDIAL_PAUSE).await;
        }
    }

    fn unlisted_urls(&self, members: &[ListedMember], is_early: bool) -> Vec<String> {
        let is_same = |listed: &Member, it: &ListedMember| {
            *listed.id.lock() == Some(it.id) || it.client_urls.contains(&listed.dialer.url)
        };
        let missing = members.iter().filter(|it| !self.listed.iter().any(|ours| is_same(ours, it)));
        // A listed URL that has yet to answer may be another name for one of those. If it stays
        // silent, it is more likely that of a member which has been replaced.
        let unknown = (self.listed.iter())
            .filter(|ours| ours.id.lock().is_none())
            .filter(|ours| !members.iter().any(|it| is_same(ours, it)));
        if is_early && missing.clone().count() <= unknown.count() {
            return Vec::new();
        }
        let scheme = self.listed[0].dialer.url.split(':').next();
        let has_our_scheme = |url: &&String| url.split(':').next() == scheme;
        missing.filter_map(|it| it.client_urls.iter().find(has_our_scheme)).cloned().collect()
    }

    /// Returns those that are new. One that is no longer wanted stays for as long as it is followed.
    fn set_unlisted(&self, urls: &[String]) -> Vec<Arc<Member>> {
        let mut unlisted = self.unlisted.lock();
        let is_gone =
            |it: &mut Arc<Member>| !urls.contains(&it.dialer.url) && it.connection.lock().is_none();
        unlisted.extract_if(.., is_gone).for_each(|it| it.is_gone.store(true, Relaxed));
        let new = urls.iter().filter(|url| unlisted.iter().all(|it| it.dialer.url != **url));
        let added = Vec::from_iter(new.map(|url| Member::new(self.listed[0].dialer.to(url))));
        unlisted.extend(added.iter().cloned());
        added
    }
}
