//! Hockey's real servers, two view servers, and skaters who all play on one thread.

use std::net::SocketAddr;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use hockey::{Input, State};
use surefoot::bytemuck::bytes_of;
use surefoot::player::Ticket;
use surefoot::server::AdminClient;
use surefoot::server::api::TokenRequest;
use surefoot::{SessionId, Time};

use crate::skater::Skater;
use crate::studio::{Studio, token, wait_until};

pub struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

pub struct Rink {
    pub studio: Studio,
    pub admin: AdminClient,
    pub views: [Option<Running>; 2],
    began: Instant,
    /// Each one's place here is its ID.
    pub skaters: Vec<Skater>,
}

pub fn server() -> Command {
    Command::new(crate::studio::programs().join("hockey"))
}

pub fn view_address(nth: usize) -> SocketAddr {
    let [.., high, low] = std::process::id().to_be_bytes();
    ([127, 150, high, low], 27_700 + nth as u16).into()
}

/// At full thrust.
pub fn towards(state: &State, [x, z]: [i32; 2]) -> Input {
    let angle = f64::from(z - state.position[1]).atan2((x - state.position[0]).into());
    Input::push((angle / std::f64::consts::TAU * 256.0).round() as i32 as u8, 255)
}

impl Rink {
    /// With a skater at each place, who has seen an offer.
    pub fn new(places: &[[i32; 2]]) -> Rink {
        let mut studio = Studio::new();
        let admin = studio.serve(server);
        let mut rink =
            Rink { studio, admin, views: [None, None], began: Instant::now(), skaters: Vec::new() };
        (0..2).for_each(|nth| rink.start_view(nth));
        wait_until("both view servers are fed", || rink.fed_view_servers() == 2);
        let tokens = Vec::from_iter(places.iter().zip(0..).map(|(at, id)| {
            rink.face_off(id, *at);
            token(&rink.admin, SessionId(id)).parse().unwrap()
        }));
        for token in tokens {
            let ticket = Ticket { token, views: (0..2).map(view_address).collect() };
            rink.skaters.push(Skater::new(rink.now(), ticket));
        }
        let has_seen = |it: &Skater| it.saved().is_some_and(|it| it.touch.seen().0 > 0);
        rink.play_until(
            "all have offers",
            |_, _| Input::holding(Input::BRACE),
            |it| it.skaters.iter().all(has_seen),
        );
        rink
    }

    pub fn start_view(&mut self, nth: usize) {
        let (mut view, address) = (server(), view_address(nth));
        view.args(["view", "--stop-with-parent", "--threads=2"]);
        view.args([format!("--players={address}"), format!("--admin={address}")]);
        // Any one server may be dead.
        let servers = self.admin.status().unwrap().servers.into_iter();
        let servers = Vec::from_iter(servers.map(|it| it.member.admin.to_string())).join(",");
        self.studio.pointed(&mut view).env("SUREFOOT_CLUSTER", servers);
        self.views[nth] = Some(Running(view.spawn().unwrap()));
    }

    fn fed_view_servers(&self) -> usize {
        self.admin.token(&TokenRequest::new(SessionId(99))).map_or(0, |it| it.views.len())
    }

    pub fn face_off(&self, id: u64, at: [i32; 2]) {
        self.admin.command(SessionId(id), &format!("{at:?}"), bytes_of(&at)).unwrap();
    }

    pub fn now(&self) -> Time {
        self.began.elapsed().into()
    }

    pub fn play_until(
        &mut self,
        what: &str,
        input: impl Fn(usize, &State) -> Input,
        mut holds: impl FnMut(&mut Rink) -> bool,
    ) {
        let began = Instant::now();
        while !holds(self) {
            assert!(began.elapsed().as_secs() < 30, "gave up waiting until {what}");
            std::thread::sleep(Duration::from_millis(2));
            let now = self.now();
            for (id, skater) in self.skaters.iter_mut().enumerate() {
                skater.frame(now, |state| input(id, state));
            }
        }
    }

    /// Plays until every skater has saved so many more ticks. `check` is called at each frame.
    pub fn play(
        &mut self,
        ticks: u64,
        input: impl Fn(usize, &State) -> Input,
        mut check: impl FnMut(&mut Rink),
    ) {
        let times = |rink: &Rink| {
            Vec::from_iter(rink.skaters.iter().map(|it| it.saved().unwrap().world.now()))
        };
        let until = times(self).into_iter().max().unwrap() + ticks;
        self.play_until("the time is up", input, |rink| {
            check(rink);
            times(rink).into_iter().all(|it| it >= until)
        });
    }

    pub fn position(&self, id: usize) -> [i32; 2] {
        self.skaters[id].saved().unwrap().position
    }
}
