/** Metres, with y up. */
export type Position = [x: number, y: number, z: number];

/** What your backend gives a player who has logged in to it. */
export interface Ticket {
  /** From `/v1/tokens`, asked for with `"relayed": true`. */
  token: string;
  /** For each relay that the token names by its UDP address, the URL at which it takes browsers. */
  relays: Record<string, string>;
  /** The same, for the view servers. With none, the player sees nobody. */
  views?: Record<string, string>;
  /** The cluster's `world_seed`, if the page needs it for `World.load`. */
  world_seed?: string;
}

/** A place and a moment, with the fields that your `Page::pose` or `Page::figure` adds. */
export type Pose<Fields = {}> = Fields & {
  position_m: Position;
  /** The low 32 bits of that player's count of 10 ms steps. For a neighbour that has a `world_time`, it is that. */
  tick: number;
  /** The moment of this pose, as Unix time in ticks of 10 ms, if the game's state has `Surroundings`. */
  world_time?: number;
  /** In a game with contact, how far a neighbour is drawn ahead of that moment. Take it from the point that a shot names. */
  guessed_m?: Position;
  /** The ID of the player who carries this neighbour, if any. */
  mount?: string;
};

/** A player whom this one can touch, where its last step took that player to be. To draw it, use `neighbours()`, which is smooth. */
export interface NearBody {
  session: string;
  position_m: Position;
  /** The room between the two on the ground. It is negative if they overlap. */
  gap_m: number;
  /** Whether the two are level enough to touch. */
  is_level: boolean;
  /** The six bytes from the game's `body`. */
  data: number[];
}

/** `searching` means that the player's server is silent. The client predicts on meanwhile. */
export type Status =
  | 'joining' | 'playing' | 'searching' | 'closed for a patch' | `refused: ${string}`
  | 'logged in elsewhere' | 'kicked' | 'quarantined' | 'left';

/** How things stand. The client's thread sends one for each tick. */
export interface Snapshot<Fields = {}> {
  status: Status;
  /** In milliseconds of `performance.timeOrigin + performance.now()`. */
  at: number;
  transport?: 'WebTransport' | 'WebSocket';
  /** Whether the client wants a fresh ticket, which it asks for by itself: its token is spent or has brought no state for 10 s, it has long had no view, or a URL is missing. */
  needs_ticket: boolean;
  /** Whether the cluster has other rules, another world or another protocol, as after a patch. Load the page anew. */
  needs_update: boolean;
  /** How fast the player's time passes, from 2 to 100 percent of real time. It is below 100 only while the cluster is overloaded. Tell the player. */
  time_percent: number;
  round_trip_ms: number | null;
  /** After every input so far. */
  predicted: Pose<Fields> | null;
  /** The newest state that the cluster has saved. */
  confirmed: Pose<Fields> | null;
  /** The prediction, with recent corrections eased in. */
  drawn_m: Position | null;
  logins: number;
  /** Saved states that changed the prediction, and how far they moved it in all. */
  corrections: number;
  corrected_m: number;
  /** Steps that a server made up, because this player's inputs were missing. */
  fillers: number;
  /** Rises when an operator has accepted a loss, or restored a backup or disks. Tell the player. */
  progress_losses: number;
  /** Rises when the player has a new server. */
  epoch: number;
  /** In a game with contact, the bodies around the player, in order of ID. */
  near?: NearBody[];
  /** In such a game, how many saved steps no client could have predicted, in all visits. A correction that comes with a rise is contact's. */
  marks?: number;
  /** The ID of the player who carries this one, if any. */
  mount?: string;
}

export interface Files {
  /** The URL of the wasm that `export_page!` is part of. */
  game: string | URL;
  /** The URL of the servers' world file, if they have one. */
  worldFile?: string | URL;
}

export interface Options extends Files {
  /** Asks your backend. It is called at the start, and whenever a login needs a fresh token. */
  ticket: () => Promise<Ticket>;
  /** The only transport to try. Without it, WebTransport falls back to a WebSocket. */
  transport?: 'webtransport' | 'websocket';
}

/** One player. The type's parameters are your `Page`'s `Controls`, `pose`, `figure` and `streamed_figure`. */
export class Client<Controls = unknown, Own = {}, Other = {}, Streamed = Other> {
  /** Starts to log in. */
  constructor(options: Options);
  /** Gives the first ticket once the game is loaded. It fails if either cannot be had. */
  readonly started: Promise<Ticket>;
  /** The newest snapshot. At first it has only a status. */
  readonly latest: Partial<Snapshot<Own>> & { status: Status };
  /** Called with each snapshot. */
  onsnapshot: ((snapshot: Snapshot<Own>) => void) | null;
  /** The longest wait for a newer saved state, since this was last set to 0. */
  longestPauseMs: number;

  /** Sets the controls, which make an input every 10 ms until they are set again. */
  steer(controls: Controls): void;
  /** The poses to draw in this frame, once there are any. Draw the player at `predicted`. */
  poses(): { predicted?: Pose<Own>; confirmed?: Pose<Own> };
  /** The other players to draw in this frame. */
  neighbours(): [session: string, pose: Pose<Other>][];
  /** The figures to draw in this frame, which your own servers stream. */
  figures(): [id: string, pose: Pose<Streamed>][];
  /** Sends only about `hz` packets a second, from 25 to 100, each with several inputs. */
  setSendRate(hz: number): void;
  /** Asks for at most `hz` views a second, a whole number from 1 to 20. Below 10, others are drawn later. */
  setViewRate(hz: number): void;
  /** Says goodbye, and ends the client's thread. */
  leave(): void;

  /** For testing: adds to the round trip, and loses a share (0 to 1) of the packets each way. */
  degradeLink(profile: { lagMs?: number; loss?: number }): void;
  /** For testing: makes extra inputs at three times the rate, as a speed hack would. */
  rush(inputs: number, overrides?: Partial<Controls>): void;
}

/** The game's world on the page's own thread. */
export class World<Question = unknown, Answer = unknown> {
  private constructor();
  static load<Question = unknown, Answer = unknown>(
    options: Files & { seed: string | bigint },
  ): Promise<World<Question, Answer>>;
  /** Calls your `Page::query`. */
  query(question?: Question): Answer;
}
