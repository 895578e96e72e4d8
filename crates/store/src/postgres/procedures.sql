-- `pg_restore --clean` drops the schema, and fails if that holds anything that the dump lacks. So
-- that earlier dumps still restore, add no routine here, and change no routine's argument types.

-- A player's ID and a tick take all 64 bits, so they travel as signed numbers.
create or replace function surefoot.unsigned(id bigint) returns numeric
language sql immutable
as 'select case when id < 0 then id + 18446744073709551616 else id::numeric end';
comment on function surefoot.unsigned is ':edition';

-- Both procedures commit by themselves. Otherwise the commit would wait for one more message from
-- a server that may be frozen, and `statement_timeout` would not bound its wait for the standbys.

-- Carries out many shards' writes. Request `n` has the rows from `firsts[n]` to `lasts[n]`, and
-- four numbers in `senders`: its cluster, the listed run and mark, and the era of the last salvage.
-- `Request::check` is the same rule in Rust.
create or replace procedure surefoot.write(
    senders bigint[], shard_ids integer[], eras bigint[], epochs bigint[], numbers bigint[],
    after_eras bigint[], after_epochs bigint[], after_numbers bigint[],
    firsts integer[], lasts integer[],
    ids bigint[], ticks bigint[], revisions bigint[], xs bigint[], ys bigint[], zs bigint[],
    game_versions bigint[], states bytea[], rests bytea[], terms bigint[],
    inout verdicts text[]
) language plpgsql as $$
declare
    owner bigint;
    run bigint;
    sender bigint[];
    last surefoot.shards;
    a integer;
    z integer;
begin
    if cardinality(senders) <> 4 * cardinality(shard_ids) then
        raise 'this server is of an earlier build than the schema';
    end if;
    -- Everybody locks shards in the same order, so nobody deadlocks. Each later statement takes a
    -- new snapshot, and so sees whatever the last holder of these locks did.
    perform from surefoot.shards where shard = any(shard_ids) order by shard for update;
    select id into owner from surefoot.cluster;
    -- A restore that is half done lacks the index, and counts as an empty store.
    perform 'surefoot.players_pkey'::regclass;
    run := :run;
    for n in 1 .. cardinality(shard_ids) loop
        sender := senders[4 * n - 3 : 4 * n];
        select * into last from surefoot.shards where shard = shard_ids[n] for update;
        verdicts[n] := case
            when owner <> sender[1] then 'foreign'
            when owner is null or last.shard is null then 'empty'
            when (last.era, last.epoch, last.number)
                < (after_eras[n], after_epochs[n], after_numbers[n]) then 'behind'
            when sender[4] > 0 and (last.era, last.epoch) <= (sender[4], 0)
                and (run, last.mark) <> (sender[2], sender[3]) then 'behind'
            when run <> sender[2] then 'unlisted'
            when (last.era, last.epoch, last.number)
                >= (eras[n], epochs[n], numbers[n]) then 'superseded'
            else 'done' end;
        continue when verdicts[n] <> 'done';
        update surefoot.shards
            set (era, epoch, number, mark) = (eras[n], epochs[n], numbers[n], sender[3])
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
        -- A negative tick is damage, unless the shard has reached its era. An era has 2^34 ticks.
        where (case when held.tick < 0 and surefoot.unsigned(held.tick) < (eras[n] + 1) * 17179869184.0
                    then surefoot.unsigned(held.tick) else held.tick end, held.revision)
                < (surefoot.unsigned(excluded.tick), excluded.revision)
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
    update surefoot.shards set (era, epoch, number, mark) = (to_era, 0, 0, 0)
        where shard = any(raised) and era < to_era;
    outcome := 'done';
    commit;
end $$;
