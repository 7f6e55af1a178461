-- Notes each change of the table `listings` for postgres_sync.py, in the transaction that makes it.

CREATE TABLE nearwatch_queue (seq bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, id bigint NOT NULL);

-- Every id that was ever sent, and why the last try was refused, if it was.
CREATE TABLE nearwatch_sent (id bigint PRIMARY KEY, refusal text);

CREATE FUNCTION nearwatch_note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'TRUNCATE' THEN
    INSERT INTO nearwatch_queue (id) SELECT id FROM listings;
  ELSE
    INSERT INTO nearwatch_queue (id) SELECT DISTINCT id FROM (VALUES (OLD.id), (NEW.id)) AS ids (id) WHERE id IS NOT NULL;
  END IF;
  RETURN NULL;
END $$;

CREATE TRIGGER nearwatch_rows AFTER INSERT OR UPDATE OR DELETE ON listings FOR EACH ROW EXECUTE FUNCTION nearwatch_note();
CREATE TRIGGER nearwatch_all BEFORE TRUNCATE ON listings EXECUTE FUNCTION nearwatch_note();
