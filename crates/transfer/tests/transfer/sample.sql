PRAGMA user_version = 7;
PRAGMA application_id = -5;
CREATE TABLE users(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT NOT NULL UNIQUE, score REAL);
INSERT INTO users(name, score) VALUES
  ('Zoë', 0.1), ('O''Brien; --', 1e999), ('李雷 🚢', -2.5e-300), ('deleted', NULL);
DELETE FROM users WHERE name = 'deleted';
CREATE TABLE "order ""lines"""(
  user_id REFERENCES users, -- a comment; with a semicolon
  total AS (quantity * 2) STORED,
  quantity CHECK (quantity > 0),
  half AS (quantity / 2)
);
INSERT INTO "order ""lines"""(user_id, quantity) VALUES (1, 3), (2, 9223372036854775807);
CREATE TABLE settings(key TEXT PRIMARY KEY, value) WITHOUT ROWID;
INSERT INTO settings VALUES ('blob', x'00ff'), ('empty', x''), ('minimum', -9223372036854775808),
  ('lines', 'a' || char(13, 10) || 'b\n' || char(10) || '\b'), ('null', NULL);
CREATE TABLE notes(body TEXT, rowid TEXT) STRICT;
INSERT INTO notes(oid, body) VALUES (5, 'the quick brown fox'), (900, 'a lazy dog');
CREATE VIRTUAL TABLE search USING fts5(body, content = notes, content_rowid = oid);
INSERT INTO search(search) VALUES ('rebuild');
CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
INSERT INTO boxes VALUES (1, 0, 10), (2, 5, 6);
CREATE TABLE audit(entry);
CREATE INDEX users_by_name ON users(lower(name)) WHERE score > 0 -- a final comment
;
CREATE VIEW names AS SELECT name FROM users;
CREATE TRIGGER audit_users AFTER INSERT ON users BEGIN
  INSERT INTO audit VALUES (CASE WHEN new.score > 0 THEN 'positive' END);
  INSERT INTO audit VALUES ('END;');
END;
ANALYZE users;
