/* A hash of a connection's settings and parsed schema, for the assertion that it equals a new connection. */

static void flotillaHashNumbers(u64 *hash, const u64 *numbers, int count){
  for(int index = 0; index < count; index++){
    *hash = (*hash ^ numbers[index]) * 0x9e3779b97f4a7c15ULL;
    *hash ^= *hash >> 32;
  }
}

#define FLOTILLA_HASH(hash, ...) \
  do{ const u64 numbers[] = {__VA_ARGS__}; flotillaHashNumbers(hash, numbers, ArraySize(numbers)); }while(0)

/* Both fingerprints are of one connection, so an address stands for an object that SQLite never edits. */
static void flotillaHashTable(u64 *hash, const Table *table){
  FLOTILLA_HASH(hash, (uptr)table, (uptr)table->pTrigger);
  /* The first use of a view computes its columns. */
  if( IsView(table) ) return;
  /* A patch makes `PRAGMA optimize` ignore TF_MaybeReanalyze. */
  FLOTILLA_HASH(hash, table->tabFlags & ~TF_MaybeReanalyze, table->nCol, (uptr)table->aCol, (uptr)table->pCheck,
                table->nRowLogEst, table->szTabRow);
  for(const Column *column = table->aCol; column < table->aCol + table->nCol; column++){
    FLOTILLA_HASH(hash, (uptr)column->zCnName, column->notNull, column->affinity, column->iDflt);
  }
  for(const Index *index = table->pIndex; index; index = index->pNext){
    FLOTILLA_HASH(hash, (uptr)index, index->szIdxRow, index->bUnordered, index->noSkipScan, index->hasStat1,
                  index->bNoQuery, index->nSample);
    for(int column = 0; column <= index->nKeyCol; column++) FLOTILLA_HASH(hash, index->aiRowLogEst[column]);
  }
}

/* Omits what relocation rewrites, and the counters that each session loads. */
u64 flotilla_compute_fingerprint(sqlite3 *db){
  const Schema *schema = db->aDb[0].pSchema;
  Btree *btree = db->aDb[0].pBt;
  u64 hash = 1;
  FLOTILLA_HASH(&hash, db->flags, db->mDbFlags & ~(DBFLAG_SchemaKnownOk|DBFLAG_EncodingFixed), db->dbOptFlags,
                db->nDb, (uptr)db->aDb[1].pBt, db->enc, db->temp_store, db->dfltLockMode, db->nextAutovac,
                db->nextPagesize, db->nAnalysisLimit, db->busyTimeout, db->aFunc.count, db->aCollSeq.count);
  FLOTILLA_HASH(&hash, db->autoCommit, db->mallocFailed, db->nVdbeActive, db->nSchemaLock, db->nSavepoint,
                db->nStatement, db->nVTrans, db->nDeferredCons, db->nDeferredImmCons);
  FLOTILLA_HASH(&hash, sqlite3BtreeTxnState(btree), sqlite3BtreeSecureDelete(btree, -1),
                sqlite3PcachePagecount(sqlite3BtreePager(btree)->pPCache));
  for(int index = 0; index < SQLITE_N_LIMIT; index++) FLOTILLA_HASH(&hash, db->aLimit[index]);
  for(int bucket = 0; bucket < SQLITE_FUNC_HASH_SZ; bucket++){
    for(FuncDef *first = sqlite3BuiltinFunctions.a[bucket]; first; first = first->u.pHash){
      for(FuncDef *function = first; function; function = function->pNext) FLOTILLA_HASH(&hash, function->funcFlags);
    }
  }
  FLOTILLA_HASH(&hash, schema->iGeneration, schema->schemaFlags & ~DB_UnresetViews, schema->idxHash.count,
                schema->trigHash.count, schema->fkeyHash.count, db->aDb[1].pSchema->trigHash.count);
  for(HashElem *entry = sqliteHashFirst(&schema->tblHash); entry; entry = sqliteHashNext(entry)){
    flotillaHashTable(&hash, sqliteHashData(entry));
  }
  return hash;
}
