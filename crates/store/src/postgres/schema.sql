-- The player store's tables. The server that founds a cluster sends this file and procedures.sql as
-- one transaction. With every change here, raise the version here and in schema.rs, and add the
-- step to upgrade.sql. With every change of the procedures, raise their edition in schema.rs.

-- Servers that start together take turns. For all but the first, the first table exists already,
-- and that error ends the transaction.
select pg_advisory_xact_lock(hashtext('surefoot'));
do $$ begin
    -- `if not exists` would need the right to create schemas even where this one exists.
    if not exists (select from pg_namespace where nspname = 'surefoot') then
        create schema surefoot;
    end if;
end $$;

create table surefoot.schema as select 3 as version;

-- The one cluster that this store belongs to. The record holds its game and its shard key.
create table surefoot.cluster (
    only_row boolean primary key default true check (only_row),
    id bigint not null,
    record jsonb not null
);

-- The serial and the mark of each shard's last write.
create table surefoot.shards (
    shard integer primary key,
    era bigint not null default 0,
    epoch bigint not null default 0,
    number bigint not null default 0,
    mark bigint not null default 0
) with (fillfactor = 10);

create table surefoot.players (
    shard integer not null,
    id numeric(20) not null,
    -- A tick from 2^63 up is negative here.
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
