-- Notes each change of the table `listings` for postgres_sync.py, in the transaction that makes it.
-- Run it as the table's owner. It is safe to run again.

BEGIN;

CREATE TABLE IF NOT EXISTS nearwatch_queue (seq bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, id bigint NOT NULL);

-- Every id that was ever sent, and why the last try was refused, if it was.
CREATE TABLE IF NOT EXISTS nearwatch_sent (id bigint PRIMARY KEY, refusal text);

DROP FUNCTION IF EXISTS nearwatch_note CASCADE;

-- It has its owner's rights and its own search path, so it works for whoever may write to `listings`.
CREATE FUNCTION nearwatch_note() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  INSERT INTO nearwatch_queue (id) SELECT DISTINCT id FROM (VALUES (OLD.id), (NEW.id)) AS ids (id) WHERE id IS NOT NULL;
  RETURN NULL;
END $$;

DO $$ BEGIN
  EXECUTE format('ALTER FUNCTION nearwatch_note SET search_path = pg_catalog, %I, pg_temp', current_schema);
END $$;

CREATE TRIGGER nearwatch_rows AFTER INSERT OR UPDATE OR DELETE ON listings FOR EACH ROW EXECUTE FUNCTION nearwatch_note();

-- Also for the rows that replication or a bulk loader brings.
ALTER TABLE listings ENABLE ALWAYS TRIGGER nearwatch_rows;

COMMIT;
