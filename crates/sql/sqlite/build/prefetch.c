/* See src/prefetch.rs. */

#define FLOTILLA_CACHE_LINE_BYTES 64
/* A long program runs for longer than its cache misses take. */
#define FLOTILLA_MAX_PREFETCH_BYTES 2048

/* `SqliteAddresses` in src/prefetch.rs has the same size. */
typedef struct {
  const void *db, *schema, *btree, *sharedBtree, *pager, *pageCache;
} FlotillaAddresses;

void flotilla_prefetch_range(const void *start, size_t size){
  uptr end = (uptr)start + MIN(size, FLOTILLA_MAX_PREFETCH_BYTES);
  for(uptr line = (uptr)start & -FLOTILLA_CACHE_LINE_BYTES; line < end; line += FLOTILLA_CACHE_LINE_BYTES){
    __builtin_prefetch((const void*)line, 1);
  }
}

FlotillaAddresses flotilla_list_addresses(sqlite3 *db){
  Btree *btree = db->aDb[0].pBt;
  Pager *pager = btree->pBt->pPager;
  return (FlotillaAddresses){db, db->aDb[0].pSchema, btree, btree->pBt, pager, pager->pPCache->pCache};
}

void flotilla_prefetch_connection(const FlotillaAddresses *addresses){
  flotilla_prefetch_range(addresses->db, sizeof(sqlite3));
  flotilla_prefetch_range(addresses->schema, sizeof(Schema));
  flotilla_prefetch_range(addresses->btree, sizeof(Btree));
  flotilla_prefetch_range(addresses->sharedBtree, sizeof(BtShared));
  /* These three are one allocation. */
  flotilla_prefetch_range(addresses->pager, sizeof(Pager) + sizeof(PCache) + sizeof(MemJournal));
  flotilla_prefetch_range(addresses->pageCache, sizeof(PCache1) + sizeof(PGroup));
}

void flotilla_prefetch_statement(sqlite3_stmt *statement){
  const Vdbe *program = (Vdbe*)statement;
  const PCache1 *cache = (PCache1*)program->db->aDb[0].pBt->pBt->pPager->pPCache->pCache;
  if( cache->nHash ) __builtin_prefetch(cache->apHash + 1);
  flotilla_prefetch_range(program, sizeof(Vdbe));
  flotilla_prefetch_range(program->aVar, program->nVar*sizeof(Mem));
  flotilla_prefetch_range(program->aOp, program->nOp*sizeof(Op));
  flotilla_prefetch_range(program->aMem, program->nMem*sizeof(Mem));
  flotilla_prefetch_range(program->apCsr, program->nCursor*sizeof(VdbeCursor*));
}
