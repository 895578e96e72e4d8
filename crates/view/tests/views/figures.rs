//! Which lists a server takes, and what a client draws of them. The simulator has the faults.

use std::time::Duration;

use surefoot_game::{Time, WorldTime};
use surefoot_view::{BadList, FigureNews, MAX_HELD_FIGURES, MAX_LIST_FIGURES, Revision, Sources};

use crate::rig::{Rig, Server, list, range};

fn in_a_row(count: usize) -> impl Iterator<Item = (u64, [i64; 3])> {
    (0..count as u64).map(|id| (id, [id as i64, 0, 0]))
}

fn drawn(rig: &Rig) -> Vec<(u64, f64)> {
    rig.figures.iter().map(|it| (it.session.0, it.position_mm[0])).collect()
}

#[test]
fn a_crowd_of_figures_fills_its_own_quota_and_hides_no_player() {
    let mut rig = Rig::new(3, [[0; 3], [-150_000, 0, 0]]);
    rig.stream("wolves", in_a_row(4_000));
    rig.run(50, |_| {});
    assert_eq!(drawn(&rig), Vec::from_iter((0..16).map(|id| (id, id as f64))));
    assert_eq!(crate::last_view(&rig), [1]);
}

#[test]
fn a_figure_is_drawn_at_an_even_speed_though_datagrams_are_lost_or_change_places() {
    let (mut rig, mut places) = (Rig::new(1, [[0; 3]; 2]), Vec::new());
    rig.run(500, |rig| {
        if rig.now.millis().is_multiple_of(100) {
            rig.stream("wolves", [(7, [rig.now.millis() as i64 * 7, 0, 0])]);
        }
        rig.down.retain(|_| rig.now.millis() % 700 < 600);
        rig.down.reverse();
        places.extend(drawn(rig));
    });
    assert!(places[100..].windows(2).all(|pair| (65.0..75.0).contains(&(pair[1].1 - pair[0].1))));
    assert!(places.len() > 450 && rig.views.len() > 40);
}

#[test]
fn a_figure_goes_at_once_if_it_is_left_out_and_in_two_seconds_if_its_source_is_silent() {
    let mut rig = Rig::new(1, [[0; 3]]);
    rig.stream("silent", [(1, [1, 0, 0])]);
    rig.stream("emptied", [(2, [2, 0, 0])]);
    rig.run(50, |_| {});
    assert_eq!(drawn(&rig), [(1, 1.0), (2, 2.0)]);
    rig.stream("emptied", []);
    rig.run(40, |_| {});
    rig.run(110, |rig| assert_eq!(drawn(rig), [(1, 1.0)]));
    rig.run(50, |_| {});
    rig.run(100, |rig| assert!(drawn(rig).is_empty() && rig.down.len() <= 1));
}

#[test]
fn a_figure_that_is_handed_to_another_source_is_shown_once_and_from_the_later_list() {
    for [first, second] in [["a", "b"], ["b", "a"]] {
        let mut rig = Rig::new(1, [[0; 3]]);
        rig.stream(first, [(1, [1, 0, 0])]);
        rig.run(1, |_| {});
        rig.stream(second, [(1, [2, 0, 0])]);
        rig.run(50, |_| {});
        assert_eq!((drawn(&rig), rig.servers[0].figure_snapshot.players()), (vec![(1, 2.0)], 1));
    }
}

#[test]
fn a_bad_list_is_refused_with_its_reason_and_leaves_the_last_as_it_was() {
    let (mut sources, good) = (Sources::new(range(), 1), list("wolves", 1_000, in_a_row(2)));
    let mut put = |list| sources.put(Time(0), WorldTime(1_000), list);
    assert_eq!([put(good.clone()), put(good.clone())], [Ok(()); 2]);
    for (bad, why) in [
        (list("", 1_001, []), BadList::Name),
        (list("a\n", 1_001, []), BadList::Name),
        (list(&"a".repeat(129), 1_001, []), BadList::Name),
        (list("wolves", 1_001, in_a_row(4_097)), BadList::TooLong(4_097)),
        (list("wolves", 1_001, in_a_row(9).chain([(5, [0; 3])])), BadList::Repeated(5)),
        (list("wolves", 1_101, []), BadList::Untimely { given: 1_101, ours: 1_000 }),
        (list("bears", 899, []), BadList::Untimely { given: 899, ours: 1_000 }),
        (list("wolves", 1_000, []), BadList::Superseded(1_000)),
        (list("wolves", 999, in_a_row(2)), BadList::Superseded(1_000)),
    ] {
        assert_eq!(put(bad), Err(why));
    }
    assert!(sources.lists(Time(0)).eq([&good]));
}

#[test]
fn a_full_server_goes_on_with_its_sources_and_has_room_again_when_they_end() {
    for (count, size) in [(MAX_HELD_FIGURES / MAX_LIST_FIGURES, MAX_LIST_FIGURES), (1_024, 0)] {
        let mut sources = Sources::new(range(), 1);
        let mut put = |name: usize, time: u64, size| {
            let now = Duration::from_millis(10 * time).into();
            sources.put(now, WorldTime(time), list(&name.to_string(), time, in_a_row(size)))
        };
        (0..count).for_each(|name| put(name, 0, size).unwrap());
        let full = BadList::Full { figures: count * size, sources: count };
        assert_eq!([put(count, 199, 1), put(0, 199, size)], [Err(full), Ok(())]);
        assert_eq!(put(count, 200, 1), Ok(()));
    }
}

#[test]
fn a_view_server_is_sent_each_list_once_and_again_only_when_the_tiles_are_dealt_anew() {
    let (mut sources, views) = (Sources::new(range(), 1), [0, 1].map(|it| Server::new(it).name));
    let mut heard = Revision::default();
    let mut hear = |sources: &mut Sources, live| {
        sources.advance(Time(0), &views[..live]);
        sources.revision().is_news_since(heard).then(|| {
            let news = FigureNews::read(&sources.news(Time(0), views[0], heard).unwrap()).unwrap();
            heard = news.revision;
            String::from_iter(news.lists.into_iter().map(|(_, it, _)| it.source))
        })
    };
    assert_eq!(hear(&mut sources, 1), None);
    for name in ["a", "b"] {
        sources.put(Time(0), WorldTime(0), list(name, 0, in_a_row(1))).unwrap();
        assert_eq!([hear(&mut sources, 1), hear(&mut sources, 1)], [Some(name.into()), None]);
    }
    assert_eq!(hear(&mut sources, 2), Some("ab".into()));
}

#[test]
fn a_figure_is_not_shown_from_an_earlier_list_if_a_later_has_it_in_another_view_servers_tiles() {
    let mut rig = Rig::new(6, [[0; 3]]);
    rig.stream("town", in_a_row(16));
    rig.run(1, |_| {});
    rig.stream("cave", (1..16).map(|id| (id, [id as i64 * 5_000_000, 0, 0])));
    rig.run(50, |_| {});
    assert_eq!(drawn(&rig), [(0, 0.0)]);
}

#[test]
fn every_view_has_the_figures_that_are_nearest_then() {
    let mut rig = Rig::new(1, [[0; 3]]);
    rig.servers = vec![Server::with(0, |it| it.interval = Duration::from_millis(50))];
    rig.run(50, |_| {});
    for first in (0..20).map(|nth| nth * 2) {
        rig.run(4, |_| {});
        rig.stream("wolves", in_a_row(2).map(|(id, at)| (first + id, at)));
        rig.run(1, |_| {});
        let (_, sent) = rig.down.last_mut().unwrap();
        let (now, from) = (rig.now, rig.servers[0].name.players);
        rig.watcher.handle_datagram(now, from, sent).unwrap();
        let named = rig.watcher.take_figures().unwrap().sessions().map(|it| it.0).sum::<u64>();
        assert_eq!(named, 2 * first + 1);
    }
}
