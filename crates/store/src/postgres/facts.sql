-- The tables of the world's facts. Only a game that has facts creates them, so the dumps of any other
-- game still restore. Servers that start together take turns.
select pg_advisory_xact_lock(hashtext('surefoot'));

create table if not exists surefoot.facts (
    position bigint primary key,
    record jsonb not null
);

create table if not exists surefoot.facts_head (
    only_row boolean primary key default true check (only_row),
    position bigint not null default 0,
    purged bigint not null default 0
) with (fillfactor = 10);

insert into surefoot.facts_head default values on conflict do nothing;
