-- From version 2. It is sent with procedures.sql, as one transaction, and touches no player's row.
-- Servers that start together take turns, and all but the first find nothing to do.
select pg_advisory_xact_lock(hashtext('surefoot'));
do $$ begin
    if (select version from surefoot.schema) = 2 then
        alter table surefoot.shards add column mark bigint not null default 0;
        drop procedure if exists surefoot.write;
        update surefoot.schema set version = 3;
    end if;
end $$;
