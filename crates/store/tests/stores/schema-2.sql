-- The player store in PostgreSQL. The server that founds a cluster sends this file as one
-- transaction. Raise the version, here and in primary.rs, with every change to it.

-- Servers that start together take turns. For all but the first, the first table exists already,
-- and that error ends the transaction.
select pg_advisory_xact_lock(hashtext('surefoot'));
do $$ begin
    -- `if not exists` would need the right to create schemas even where this one exists.
    if not exists (select from pg_namespace where nspname = 'surefoot') then
        create schema surefoot;
    end if;
end $$;

create table surefoot.schema as select 2 as version;

-- The one cluster that this store belongs to. The record holds its game and its shard key.
create table surefoot.cluster (
    only_row boolean primary key default true check (only_row),
    id bigint not null,
    record jsonb not null
);

-- The serial of each shard's last write.
create table surefoot.shards (
    shard integer primary key,
    era bigint not null default 0,
    epoch bigint not null default 0,
    number bigint not null default 0
) with (fillfactor = 10);

create table surefoot.players (
    shard integer not null,
    id numeric(20) not null,
    tick bigint not null,
    revision bigint not null,
    -- Of the last leader that served the player. No row is replaced by one of a lower term.
    term bigint not null,
    x_mm bigint,
    y_mm bigint,
    z_mm bigint,
    saved_at timestamptz not null,
    game_version bigint not null,
    -- Null if the player has been deleted.
    state bytea,
    -- The rest of the session, which only servers can read.
    rest bytea not null,
    constraint players_pkey primary key (shard, id)
);

-- A player's ID takes all 64 bits, so it travels as a signed number.
create or replace function surefoot.unsigned(id bigint) returns numeric
language sql immutable
as 'select case when id < 0 then id + 18446744073709551616 else id::numeric end';

-- Both procedures commit by themselves. Otherwise the commit would wait for one more message from
-- a server that may be frozen, and `statement_timeout` would not bound its wait for the standbys.

-- Carries out many shards' writes. Request `n` has the rows from `firsts[n]` to `lasts[n]`.
create or replace procedure surefoot.write(
    clusters bigint[], shard_ids integer[], eras bigint[], epochs bigint[], numbers bigint[],
    after_eras bigint[], after_epochs bigint[], after_numbers bigint[],
    firsts integer[], lasts integer[],
    ids bigint[], ticks bigint[], revisions bigint[], xs bigint[], ys bigint[], zs bigint[],
    game_versions bigint[], states bytea[], rests bytea[], terms bigint[],
    inout outcomes text[]
) language plpgsql as $$
declare
    owner bigint;
    last surefoot.shards;
    a integer;
    z integer;
begin
    -- Everybody locks shards in the same order, so nobody deadlocks. Each later statement takes a
    -- new snapshot, and so sees whatever the last holder of these locks did.
    perform from surefoot.shards where shard = any(shard_ids) order by shard for update;
    select id into owner from surefoot.cluster;
    for n in 1 .. cardinality(shard_ids) loop
        select * into last from surefoot.shards where shard = shard_ids[n] for update;
        outcomes[n] := case
            when owner <> clusters[n] then 'foreign'
            when owner is null or last.shard is null then 'empty'
            when (last.era, last.epoch, last.number)
                < (after_eras[n], after_epochs[n], after_numbers[n]) then 'behind'
            when (last.era, last.epoch, last.number)
                >= (eras[n], epochs[n], numbers[n]) then 'superseded'
            else 'done' end;
        continue when outcomes[n] <> 'done';
        update surefoot.shards set (era, epoch, number) = (eras[n], epochs[n], numbers[n])
            where shard = shard_ids[n];
        a := firsts[n];
        z := lasts[n];
        insert into surefoot.players as held
            (shard, id, tick, revision, x_mm, y_mm, z_mm, game_version, state, rest, term, saved_at)
        select shard_ids[n], surefoot.unsigned(id), tick, revision, x_mm, y_mm, z_mm, game_version,
            state, rest, term, now()
        from unnest(ids[a:z], ticks[a:z], revisions[a:z], xs[a:z], ys[a:z], zs[a:z],
            game_versions[a:z], states[a:z], rests[a:z], terms[a:z])
            as given(id, tick, revision, x_mm, y_mm, z_mm, game_version, state, rest, term)
        on conflict on constraint players_pkey do update
        set (tick, revision, x_mm, y_mm, z_mm, game_version, state, rest, term, saved_at) = (
            excluded.tick, excluded.revision, excluded.x_mm, excluded.y_mm, excluded.z_mm,
            excluded.game_version, excluded.state, excluded.rest, excluded.term, excluded.saved_at)
        where (held.tick, held.revision) < (excluded.tick, excluded.revision)
            and held.term <= excluded.term;
    end loop;
    commit;
end $$;

create or replace procedure surefoot.assign(
    from_id bigint, to_id bigint, to_record text, shard_count integer,
    raised integer[], to_era bigint,
    inout outcome text
) language plpgsql as $$
declare
    owner bigint;
begin
    -- The first lock keeps out other assignments, and the second waits for the writes under way.
    lock surefoot.cluster in exclusive mode;
    perform from surefoot.shards order by shard for update;
    select id into owner from surefoot.cluster;
    if owner is distinct from from_id then
        outcome := case when owner is null then 'empty' else 'foreign' end;
        return;
    end if;
    if owner is null then
        -- With a new shard key, nobody would find these players, and each would be taken for new.
        if exists (select from surefoot.players) then
            raise 'surefoot.players has rows, but surefoot.cluster is empty: restore all the tables';
        end if;
        delete from surefoot.shards;
        insert into surefoot.shards (shard) select generate_series(0, shard_count - 1);
        insert into surefoot.cluster (id, record) values (to_id, to_record::jsonb);
    else
        update surefoot.cluster set id = to_id, record = to_record::jsonb;
    end if;
    update surefoot.shards set (era, epoch, number) = (to_era, 0, 0)
        where shard = any(raised) and era < to_era;
    outcome := 'done';
    commit;
end $$;
