# shellcheck shell=dash
# Checks the SQLite database on the ext4 file system of /dev/vda, and then commits numbered
# transactions to it. Each adds a row to `ledger` and its amount to one of 500 `account` rows.
run_sql() { sqlite3 -bail -separator ' ' /mnt/ledger.db "$@"; }

set -e
mount -t ext4 -o errors=panic /dev/vda /mnt
run_sql "
  BEGIN;
  CREATE TABLE IF NOT EXISTS ledger(id INTEGER PRIMARY KEY, account, payload);
  CREATE INDEX IF NOT EXISTS by_payload ON ledger(payload);
  CREATE TABLE IF NOT EXISTS account(id INTEGER PRIMARY KEY, balance, padding);
  COMMIT;
  SELECT 'RECOVERED', count(*), ifnull(max(id), 0), (SELECT total(balance) FROM account) = total(id),
    (SELECT group_concat(integrity_check) FROM pragma_integrity_check) FROM ledger;"

while true; do
  echo "
    BEGIN;
    INSERT INTO ledger VALUES (NULL, abs(random() % 500), randomblob(600));
    INSERT INTO account SELECT account, id, zeroblob(1000) FROM ledger WHERE id = last_insert_rowid()
      ON CONFLICT DO UPDATE SET balance = balance + excluded.balance;
    COMMIT;
    SELECT 'COMMITTED', max(id) FROM ledger;"
done | run_sql -cmd 'PRAGMA synchronous = EXTRA'
