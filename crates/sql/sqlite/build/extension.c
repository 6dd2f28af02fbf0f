/* SQLite, with the definitions that its patches use and the functions that src/extension.rs declares. */

/* SQLite's source requires this before any system header. */
#define _GNU_SOURCE

struct sqlite3;
struct sqlite3_context;
struct sqlite3_file;
struct sqlite3_module;
struct sqlite3_value;
struct sqlite3_vfs;
struct Column;
struct Expr;
struct FKey;
struct Index;
struct ExprList;
struct Module;
struct Pager;
struct Parse;
struct Select;
struct SrcList;
struct Table;
struct Vdbe;
struct VdbeSorter;
struct Walker;
struct yyStackEntry;

/* Our fields of a connection. `State` in src/extension.rs has the same layout. */
typedef struct {
  long long workBudget;
  long long valueWork;
  long long readRowCount;
  long long replacedRowCount;
  long long rollbackCount;
  int hasDefaultForeignKeys;
  int hasSkippedForeignKeys;
  int hasCountedViolations;
  int hasKeptViolations;
  int isRecountingViolations;
  int omitsUnresolvedKeys;
  int identifiesViolations;
  int hasDisabledKeysInTransaction;
  int initialForeignKeys;
  int omitsForeignKeyActions;
  const char *checkedParent;
} FlotillaState;

/* The argument of FLOTILLA_READ_COMMITTED_PAGE. `PageRead` in src/vfs.rs has the same layout. */
typedef struct {
  unsigned pageNumber;
  char *buffer;
} FlotillaPage;

/* Set once, before `main`. `Hooks` in src/extension.rs has the same layout. */
struct {
  int (*fillRandom)(void *buffer, int size);
  int (*getDataVersion)(int connectionVersion);
  int (*recordWork)(int work);
  void (*beginCompilation)(void);
  void (*recordVirtualTableUse)(void);
  void (*recordStatisticsLoad)(void);
  void (*reportExcessiveDepth)(int maxDepth);
  void (*addBuiltinFunctions)(void);
  const struct sqlite3_module *(*findModule)(const char *name, void **userData);
  int (*isVectorType)(const char *columnType);
} flotillaHooks;

/* A unit of work is about a nanosecond or less, such as the comparison of one byte. */
#define FLOTILLA_WORK_PER_PROGRESS_CHECK 131072
#define FLOTILLA_OPCODE_WORK 64
/* The limit on the total size of a function's arguments, in multiples of the limit on one value. */
#define FLOTILLA_MAX_ARGUMENT_SIZE_FACTOR 8

/* A file control of the main file. It reads a page as it was before the open transaction. */
#define FLOTILLA_READ_COMMITTED_PAGE 1000
#define FLOTILLA_MAX_MEMORY_JOURNAL_BYTES (128 << 10)
/* SQLite's default takes four allocations for each page. With its headers, a chunk stays below 16 KiB. */
#define FLOTILLA_JOURNAL_CHUNK_BYTES ((16 << 10) - 64)

/* Records `work`, and is true if the statement must stop. */
#define FLOTILLA_CHARGE(db, work) \
  (__builtin_expect(((db)->flotilla.workBudget -= (work)) < 0, 0) && flotillaCheckProgress(db))
#define FLOTILLA_CHECK(work) if( FLOTILLA_CHARGE(db, work) ) goto abort_due_to_interrupt
#define FLOTILLA_CHECK_TEXT(value) if( (value)->flags & MEM_Str ) FLOTILLA_CHECK((value)->n)
/* Runs `statement`, whose allocation does not raise `valueWork`. */
#define FLOTILLA_ALLOCATE_BUFFER(db, statement) { \
    i64 valueWork = (db)->flotilla.valueWork; \
    statement \
    (db)->flotilla.valueWork = valueWork; \
  }
/* Parsing the schema does not count, since it depends on which connection a request gets. */
#define FLOTILLA_COUNT_ROW(cursor, count) \
  if( (cursor)->eCurType==CURTYPE_BTREE && !(cursor)->isEphemeral && !db->init.busy ) \
    db->flotilla.readRowCount += (count)
/* A module with its own `xCreate` stores a table. The others compute their rows. */
#define FLOTILLA_COUNT_VIRTUAL_ROW(module, count) \
  if( (module)->xCreate && (module)->xCreate!=(module)->xConnect ) db->flotilla.readRowCount += (count)

static int flotillaCheckProgress(struct sqlite3 *db);
static void flotillaLimitJournal(struct sqlite3_vfs *vfs, struct sqlite3_file *file);
static void flotillaOpenJournal(struct Pager *pager);
static int flotillaEvictPage(struct Pager *pager, unsigned pageNumber);
static int flotillaJournalUnreadPage(struct Pager *pager, unsigned pageNumber, int *flags);
static int flotillaChargeSearch(struct Walker *walker);
static int flotillaHasOversizedArguments(struct sqlite3_context *call);
static void flotillaOpenVirtualTable(const struct sqlite3_module *module);
static struct Module *flotillaRegisterModule(struct sqlite3 *db, const char *name);
static struct Expr *flotillaRestrictVectorIndex(struct Parse*, struct Table*, struct ExprList*, struct Expr*);
static int flotillaIsPartialIndex(const struct Expr *condition);
static int flotillaSkipForeignKeys(struct sqlite3 *db);
static void flotillaEndDeferral(struct sqlite3 *db);
static int flotillaOmitsKey(struct Parse *parse, struct FKey *key, struct Table *parent);
static void flotillaIdentifyViolation(struct Parse *parse, struct FKey *key, int resultRegister);
static int flotillaMatchRandomRowid(const char *sql);
static int flotillaCheckDepth(struct sqlite3 *db, int depth);
static void flotillaReduceDepth(struct sqlite3 *db, struct yyStackEntry *first, int count, int isExpression);
static struct Expr *flotillaCopyExpression(struct sqlite3 *db, const struct Expr *expression, int flags);
static int flotillaExpandSelect(struct Walker *walker, struct Select *select);
static int flotillaAddSourceTypes(struct Walker *walker, struct Select *select);
static int flotillaReadsMixedAffinity(struct Parse *parse, struct Expr *condition, struct Select *term);
static int flotillaFindDistantUsing(struct SrcList *sources, const char *name);
static int flotillaBeginExpression(struct Parse *parse, struct Expr *expression, int kind);
static int flotillaCodeNewColumn(struct Parse*, struct Table*, struct Column*, int sourceRegister, int targetRegister);
static void flotillaDiscardExpiredEdits(struct sqlite3_context *call);
static void flotillaCodeSubtypeCopy(struct Parse *parse, int sourceRegister, int targetRegister);
static int flotillaNeedsColumnSubtype(struct Expr *expression);
static int flotillaAppendSubtype(struct Parse *parse, struct ExprList **list, struct Expr *expression);
static void flotillaRunOperation(struct sqlite3 *db, int operation, struct sqlite3_value *value);
static void flotillaCodeZeroConversion(struct Parse *parse, struct Table *table, int columnIndex, int firstRegister);
static void flotillaCodeGeneratedConversion(struct Parse*, struct Table*, struct Column*, int valueRegister);
static int flotillaEvaluatesVirtualColumn(struct Parse *parse, struct Index *index);
static int flotillaAreAllTermsReal(struct Select *firstTerm, int columnIndex);
static int flotillaHasShadowConstraints(struct sqlite3 *db, struct Table *table);
static int flotillaCodeReturnedRow(struct Parse *parse, struct Table *table, int rowidRegister);
static void flotillaCodeSpillState(struct Parse *parse, int rowSetRegister);
static int flotillaCodeRowSetSpill(struct Parse *parse, int rowSetRegister, int keyRegister);
static void flotillaCodeSpilledLoopStart(struct Vdbe *vdbe, int rowSetRegister, int keyRegister, int cursor);
static void flotillaCodeSpilledLoopEnd(struct Vdbe *vdbe, int rowSetRegister, int loopAddress, int cursor);
static int flotillaCodeDuplicateTest(struct Vdbe *vdbe, int rowSetRegister, int keyRegister, int cursor, int batch);
static int flotillaReduceRuns(struct VdbeSorter *sorter);

/* The operations of `flotillaRunOperation`. SQLite does not use P2 of this opcode. */
enum { FLOTILLA_EXPIRE_JSON_EDITS = 1, FLOTILLA_CONVERT_ZERO, FLOTILLA_NORMALIZE_KEY };
#define FLOTILLA_ADD_OPERATION(vdbe, operation, valueRegister) sqlite3VdbeAddOp2(vdbe, OP_ClrSubtype, valueRegister, operation)

/* A stored column is computed once. An index key, an index's condition or a virtual column is recomputed from its row. */
enum { FLOTILLA_STORED_EXPRESSION = 1, FLOTILLA_RECOMPUTED_EXPRESSION };
/* Runs `statement`, which compiles `expression` of the schema: see schema_expressions.c. */
#define FLOTILLA_CODE_EXPRESSION(expression, kind, statement) { \
    int previousKind = flotillaBeginExpression(pParse, expression, kind); \
    statement \
    pParse->flotillaExpressionKind = previousKind; \
  }

#define FLOTILLA_HAS_VIOLATIONS(db) ((db)->nDeferredCons || (db)->nDeferredImmCons)

/* A shadow table other than those with one row for each row of the virtual table, which no flush writes. */
#define FLOTILLA_IS_MODULE_INDEX(table) \
  (((table)->tabFlags & TF_Shadow) && sqlite3_strlike("%content", (table)->zName, 0)!=0 \
   && sqlite3_strlike("%docsize", (table)->zName, 0)!=0 && sqlite3_strlike("%rowid", (table)->zName, 0)!=0)

/* A bit of `Table.tabFlags` that SQLite does not use. */
#define FLOTILLA_RANDOM_ROWID 0x40000000
#define FLOTILLA_HAS_RANDOM_ROWID(table) \
  (((table)->tabFlags & (FLOTILLA_RANDOM_ROWID|TF_Autoincrement))==FLOTILLA_RANDOM_ROWID)
/* Another one. In a reference to such a table, `Expr.iAgg` is the index of the column with its subtype, or -1. */
#define FLOTILLA_WINDOW_TABLE 0x20000000

#include "sqlite3.c"
#include "affinity.c"
#include "depth.c"
#include "fingerprint.c"
#include "libsql.c"
#include "prefetch.c"
#include "schema_expressions.c"
#include "schema_queries.c"
#include "spilling.c"

/* After a stop, `workBudget` stays negative, so every later FLOTILLA_CHARGE of the statement is true too. */
static int flotillaCheckProgress(sqlite3 *db){
  if( AtomicLoad(&db->u1.isInterrupted) || (db->xProgress && db->xProgress(db->pProgressArg)) ){
    AtomicStore(&db->u1.isInterrupted, 1);
    db->flotilla.workBudget = -1;
    return 1;
  }
  db->flotilla.workBudget = FLOTILLA_WORK_PER_PROGRESS_CHECK;
  return 0;
}

/* `sqlite3JournalOpen` would allocate the whole limit at the first write, for each small commit. */
static void flotillaLimitJournal(sqlite3_vfs *vfs, sqlite3_file *file){
  MemJournal *journal = (MemJournal*)file;
  if( strcmp(vfs->zName, "flotilla") ) return;
  journal->pVfs = vfs;
  journal->flags = SQLITE_OPEN_TEMP_JOURNAL | SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_EXCLUSIVE
                 | SQLITE_OPEN_DELETEONCLOSE;
  journal->nChunkSize = FLOTILLA_JOURNAL_CHUNK_BYTES;
  journal->nSpill = FLOTILLA_MAX_MEMORY_JOURNAL_BYTES;
}

static void flotillaOpenJournal(Pager *pager){
  MemJournal *journal = (MemJournal*)pager->jfd;
  int defaultChunkBytes = journal->nChunkSize;
  flotillaLimitJournal(pager->pVfs, pager->jfd);
  pager->flotillaOmitsJournalPages = journal->pVfs && !pager->tempFile;
  if( pager->flotillaOmitsJournalPages ) journal->nChunkSize = defaultChunkBytes;
}

/*
** Undoes the changes of a page in a complete rollback, after which the VFS discards the transaction's writes.
** Returns 0, without effect, if the page is in use.
*/
static int flotillaEvictPage(Pager *pager, Pgno pageNumber){
  PgHdr *page = sqlite3PagerLookup(pager, pageNumber);
  if( page && sqlite3PcachePageRefcount(page)>1 ){
    sqlite3PcacheRelease(page);
    return 0;
  }
  if( page ) sqlite3PcacheDrop(page);
  sqlite3BackupRestart(pager->pBackup);
  return 1;
}

/*
** Journals a page that is not in the page cache, and whose content the caller discards. Sets `flags` to
** PAGER_GET_NOCONTENT if the page then need not be read, because a rollback takes it from the VFS.
*/
static int flotillaJournalUnreadPage(Pager *pager, Pgno pageNumber, int *flags){
  PgHdr page = {.pPager = pager, .pgno = pageNumber};
  if( !pager->flotillaOmitsJournalPages || !pager->pInJournal
   || pageNumber>pager->dbOrigSize || pageNumber>pager->mxPgno || pageNumber==PAGER_SJ_PGNO(pager)
   || sqlite3BitvecTest(pager->pInJournal, pageNumber) ) return SQLITE_OK;
  *flags = PAGER_GET_NOCONTENT;
  return pagerAddPageToRollbackJournal(&page);
}

static int flotillaHasOversizedArguments(sqlite3_context *call){
  i64 size = 0;
  for(int index = 0; index < call->argc; index++){
    if( call->argv[index]->flags & (MEM_Str|MEM_Blob) ) size += call->argv[index]->n;
  }
  return size > FLOTILLA_MAX_ARGUMENT_SIZE_FACTOR * (i64)call->pOut->db->aLimit[SQLITE_LIMIT_LENGTH];
}

/* Sets the column types of the subqueries in the FROM clause of `select`, unless it has them. */
static int flotillaAddSourceTypes(Walker *walker, Select *select){
  int hasTypes = (select->selFlags & SF_HasTypeInfo)!=0;
  selectAddSubqueryTypeInfo(walker, select);
  return hasTypes ? WRC_Prune : WRC_Continue;
}

/* Records one step of a search. If the statement must stop, returns 1, and the compiler unwinds as from a failed allocation. */
static int flotillaChargeSearch(Walker *walker){
  if( !FLOTILLA_CHARGE(walker->pParse->db, 16) ) return 0;
  sqlite3OomFault(walker->pParse->db);
  return 1;
}

static int flotillaFindMixedAffinity(Walker *walker, Expr *expression){
  Select *term = walker->u.pSelect;
  if( flotillaChargeSearch(walker) ) return WRC_Abort;
  if( expression->op!=TK_COLUMN ) return WRC_Continue;
  int index = expression->iColumn;
  if( index<0 || index>=term->pEList->nExpr ) return WRC_Continue;
  char affinity = sqlite3ExprAffinity(term->pEList->a[index].pExpr);
  for(Select *prior = term->pPrior; prior; prior = prior->pPrior){
    if( flotillaChargeSearch(walker) || sqlite3ExprAffinity(prior->pEList->a[index].pExpr)!=affinity ) return WRC_Abort;
  }
  return WRC_Continue;
}

/* Returns whether `condition` reads a column of a compound whose affinity differs in `term` and an earlier term. */
static int flotillaReadsMixedAffinity(Parse *parse, Expr *condition, Select *term){
  Walker walker = {.pParse = parse, .xExprCallback = flotillaFindMixedAffinity, .u.pSelect = term};
  return sqlite3WalkExpr(&walker, condition)==WRC_Abort;
}

/*
** In a RIGHT or FULL join, returns the index of the first source with the column `name`, if another source separates
** it from the first USING of that name. Otherwise returns -1.
*/
static int flotillaFindDistantUsing(SrcList *sources, const char *name){
  if( !(sources->a[0].fg.jointype & JT_LTORJ) ) return -1;
  for(int index = 1; index < sources->nSrc; index++){
    SrcItem *source = &sources->a[index];
    int firstIndex = -1;
    if( !source->fg.isUsing || sqlite3IdListIndex(source->u3.pUsing, name)<0 ) continue;
    tableAndColumnIndex(sources, 0, index - 2, name, &firstIndex, &(int){0}, source->fg.isSynthUsing);
    return firstIndex;
  }
  return -1;
}

/* Converts 9, 9.0 and '9.0', between which a rebuild of a table can convert, to '9'. */
static void flotillaNormalizeKey(sqlite3 *db, Mem *value){
  if( sqlite3_value_type(value)==SQLITE_TEXT ){
    Mem number;
    sqlite3VdbeMemInit(&number, db, MEM_Null);
    if( sqlite3VdbeMemCopy(&number, value)==SQLITE_OK ) applyNumericAffinity(&number, 0);
    if( (number.flags & MEM_Real) && sqlite3VdbeMemStringify(&number, ENC(db), 1)==SQLITE_OK
     && sqlite3MemCompare(&number, value, 0)==0 ){
      applyAffinity(value, SQLITE_AFF_NUMERIC, ENC(db));
    }
    sqlite3VdbeMemRelease(&number);
  }else{
    applyAffinity(value, SQLITE_AFF_NUMERIC, ENC(db));
  }
  applyAffinity(value, SQLITE_AFF_TEXT, ENC(db));
}

static void flotillaRunOperation(sqlite3 *db, int operation, Mem *value){
  switch( operation ){
    case FLOTILLA_EXPIRE_JSON_EDITS:
      db->flotillaJsonEpoch++;
      break;
    case FLOTILLA_CONVERT_ZERO:
      if( value->flags & MEM_Str ) applyAffinity(value, SQLITE_AFF_NUMERIC, ENC(db));
      if( (value->flags & MEM_Real) && value->u.r==0 ) sqlite3VdbeMemSetInt64(value, 0);
      break;
    case FLOTILLA_NORMALIZE_KEY:
      flotillaNormalizeKey(db, value);
      break;
  }
}

/* Returns whether a foreign key or a trigger can fail a write of the virtual table `table` to its shadow tables. */
static int flotillaHasShadowConstraints(sqlite3 *db, Table *table){
  static const char *const suffixes[] = {"content", "docsize", "rowid"};
  for(int index = 0; index < ArraySize(suffixes); index++){
    char *name = sqlite3MPrintf(db, "%s_%s", table->zName, suffixes[index]);
    Table *shadow = name ? sqlite3HashFind(&table->pSchema->tblHash, name) : 0;
    sqlite3DbFree(db, name);
    if( shadow && (sqlite3FkReferences(shadow) || shadow->pTrigger || tempTriggersExist(db)) ) return 1;
  }
  return 0;
}

/*
** Returns the register of the first column for RETURNING, after an insert into the virtual table `table`. The generated
** rowid replaces a NULL in the module's alias of it. That needs a copy, since the next row can reuse the NULL's register.
*/
static int flotillaCodeReturnedRow(Parse *parse, Table *table, int rowidRegister){
  Vdbe *vdbe = parse->pVdbe;
  const sqlite3_module *module = sqlite3GetVTable(parse->db, table)->pMod->pModule;
  if( module!=&rtreeModule && module!=&fts3Module ) return rowidRegister + 1;
  int firstRegister = parse->nMem + 2;
  /* The last columns of FTS3 are `docid` and the language. */
  int aliasRegister = firstRegister + (module==&rtreeModule ? 0 : table->nCol - 2);
  parse->nMem += table->nCol + 1;
  sqlite3VdbeAddOp3(vdbe, OP_Copy, rowidRegister, firstRegister - 1, table->nCol);
  sqlite3VdbeAddOp2(vdbe, OP_NotNull, aliasRegister, sqlite3VdbeCurrentAddr(vdbe) + 2);
  sqlite3VdbeAddOp2(vdbe, OP_SCopy, rowidRegister, aliasRegister);
  return firstRegister;
}

/* Records the use of any module but those whose rows depend only on their arguments. */
static void flotillaOpenVirtualTable(const sqlite3_module *module){
  if( module==&jsonEachModule ) return;
  /* Our table-valued functions have one module. They keep no state, and read only through SQL. */
  if( module==flotillaHooks.findModule("generate_series", &(void*){0}) ) return;
  flotillaHooks.recordVirtualTableUse();
}

/* Returns whether a schema change ignores foreign keys, and records it for src/deferred_keys.rs. */
static int flotillaSkipForeignKeys(sqlite3 *db){
  FlotillaState *state = &db->flotilla;
  int isSkipped = state->hasDefaultForeignKeys || state->hasDisabledKeysInTransaction;
  if( isSkipped && !state->hasSkippedForeignKeys ){
    state->hasSkippedForeignKeys = 1;
    state->hasCountedViolations = FLOTILLA_HAS_VIOLATIONS(db);
  }
  return isSkipped;
}

/* Clears `defer_foreign_keys`. Running statements continue, and each is compiled again before its next run. */
static void flotillaEndDeferral(sqlite3 *db){
  if( !(db->flags & SQLITE_DeferFKs) ) return;
  db->flags &= ~(u64)SQLITE_DeferFKs;
  for(Vdbe *statement = db->pVdbe; statement; statement = statement->pVNext){
    if( !statement->expired ) statement->expired = 2;
  }
}

/* Returns whether `PRAGMA foreign_key_check` omits `key`: see src/deferred_keys.rs. `parent` can be null. */
static int flotillaOmitsKey(Parse *parse, FKey *key, Table *parent){
  sqlite3 *db = parse->db;
  Index *index = 0;
  int isMismatched;
  if( db->flotilla.checkedParent ) return sqlite3StrICmp(key->zTo, db->flotilla.checkedParent)!=0;
  if( !db->flotilla.isRecountingViolations ) return 0;
  if( !key->isDeferred && !(db->flags & SQLITE_DeferFKs) && !db->flotilla.hasKeptViolations ) return 1;
  if( !db->flotilla.omitsUnresolvedKeys ) return 0;
  if( !parent ) return 1;
  /* This flag suppresses the error "foreign key mismatch". */
  parse->disableTriggers = 1;
  isMismatched = sqlite3FkLocateIndex(parse, parent, key, &index, 0);
  parse->disableTriggers = 0;
  return isMismatched;
}

/*
** During a recount, replaces `fkid` in a row of `PRAGMA foreign_key_check` by the quoted names of the key's columns, and
** the rowid by a record of it and their values, whose registers follow the four of the row.
** In a table WITHOUT ROWID, a record of the primary key replaces the rowid. With `checkedParent`, NULL does.
*/
static void flotillaIdentifyViolation(Parse *parse, FKey *key, int resultRegister){
  Vdbe *vdbe = parse->pVdbe;
  char *names = 0;
  int recordRegister;
  if( !parse->db->flotilla.identifiesViolations ) return;
  for(int index = 0; index<key->nCol; index++){
    names = sqlite3MPrintf(parse->db, "%z%Q,", names, key->pFrom->aCol[key->aCol[index].iFrom].zCnName);
    /* The pragma has left the values in the order and with the affinities of the parent's index. */
    sqlite3ExprCodeGetColumnOfTable(vdbe, key->pFrom, 0, key->aCol[index].iFrom, resultRegister + 4 + index);
    FLOTILLA_ADD_OPERATION(vdbe, FLOTILLA_NORMALIZE_KEY, resultRegister + 4 + index);
  }
  if( !HasRowid(key->pFrom) ){
    Index *primaryKey = sqlite3PrimaryKeyIndex(key->pFrom);
    int firstRegister = parse->nMem + 1;
    parse->nMem += primaryKey->nKeyCol;
    for(int index = 0; index<primaryKey->nKeyCol; index++){
      /* Cursor 0 is on the child row. */
      sqlite3ExprCodeGetColumnOfTable(vdbe, key->pFrom, 0, primaryKey->aiColumn[index], firstRegister + index);
    }
    sqlite3VdbeAddOp3(vdbe, OP_MakeRecord, firstRegister, primaryKey->nKeyCol, resultRegister + 1);
  }
  if( parse->db->flotilla.checkedParent ) sqlite3VdbeAddOp2(vdbe, OP_Null, 0, resultRegister + 1);
  recordRegister = ++parse->nMem;
  sqlite3VdbeAddOp2(vdbe, OP_Copy, resultRegister + 1, resultRegister + 3);
  sqlite3VdbeAddOp3(vdbe, OP_MakeRecord, resultRegister + 3, 1 + key->nCol, recordRegister);
  sqlite3VdbeAddOp2(vdbe, OP_Copy, recordRegister, resultRegister + 1);
  sqlite3VdbeAddOp4(vdbe, OP_String8, 0, resultRegister + 3, 0, names, P4_DYNAMIC);
}

FlotillaState *flotilla_get_state(sqlite3 *db){
  return &db->flotilla;
}

int flotilla_charge_work(sqlite3 *db, i64 work){
  return FLOTILLA_CHARGE(db, work);
}

/* SQLite does this only while no statement is active, and an R-Tree keeps one for its whole transaction. */
void flotilla_clear_interrupt(sqlite3 *db){
  AtomicStore(&db->u1.isInterrupted, 0);
}

void flotilla_end_read_transaction(sqlite3 *db){
  if( db->nVdbeActive ) return;
  for(int index = 0; index < db->nDb; index++){
    Btree *btree = db->aDb[index].pBt;
    if( sqlite3BtreeTxnState(btree)==SQLITE_TXN_READ ) sqlite3BtreeCommit(btree);
  }
}

/*
** A rollback keeps the read transaction for the blob handle of an R-Tree, and closes that handle only
** afterwards. SQLite would end the transaction with the next statement, which would still read its state.
*/
void flotilla_end_implicit_transaction(sqlite3 *db){
  if( db->autoCommit ) flotilla_end_read_transaction(db);
}

/* A blob handle counts as an active statement. */
int flotilla_is_idle(sqlite3 *db){
  return db->autoCommit && !db->nVdbeActive && sqlite3_txn_state(db, 0)==SQLITE_TXN_NONE;
}

int flotilla_count_written_virtual_tables(sqlite3 *db){
  return db->nVTrans;
}

int flotilla_get_savepoint_count(sqlite3 *db){
  return db->nSavepoint;
}

/*
** Returns whether `statement`, which is running or null, is running another statement. The ANALYZE of `PRAGMA optimize`
** does not count, since its commit is that of the pragma.
*/
int flotilla_is_nested_call(sqlite3_stmt *statement){
  sqlite3 *db = statement ? ((Vdbe*)statement)->db : 0;
  return db && db->nVdbeExec - db->nSqlExec > 1;
}

void flotilla_set_change_counts(sqlite3 *db, i64 changeCount, i64 totalChangeCount){
  db->nChange = changeCount;
  db->nTotalChange = totalChangeCount;
}

/* Returns the previous value. Unlike the pragma, it expires no statement, since only a running one reads the flag. */
int flotilla_replace_query_only(sqlite3 *db, int isQueryOnly){
  int wasQueryOnly = (db->flags & SQLITE_QueryOnly)!=0;
  db->flags = (db->flags & ~(u64)SQLITE_QueryOnly) | (isQueryOnly ? SQLITE_QueryOnly : 0);
  return wasQueryOnly;
}

/* Makes the next commit count the deferred violations from the rows, if the transaction has any now. */
void flotilla_invalidate_violation_count(sqlite3 *db){
  if( FLOTILLA_HAS_VIOLATIONS(db) ) db->flotilla.hasSkippedForeignKeys = db->flotilla.hasCountedViolations = 1;
}

/* Call it before SQLite compiles `PRAGMA foreign_keys = value`. */
void flotilla_record_foreign_key_assignment(sqlite3 *db, const char *value){
  if( db->autoCommit ) return;
  if( sqlite3_stricmp(value, "suspend")==0 || sqlite3_stricmp(value, "resume")==0 ){
    if( !db->flotilla.initialForeignKeys ) db->flotilla.initialForeignKeys = db->flags & SQLITE_ForeignKeys ? 1 : -1;
  }else if( !sqlite3GetBoolean(value, 1) ){
    db->flotilla.hasDisabledKeysInTransaction = 1;
  }
}

/* Returns whether `RELEASE name` would commit the transaction. */
int flotilla_is_outermost_savepoint(sqlite3 *db, const char *name){
  Savepoint *savepoint = db->pSavepoint;
  while( savepoint && sqlite3StrICmp(savepoint->zName, name) ) savepoint = savepoint->pNext;
  return savepoint && !savepoint->pNext && db->isTransactionSavepoint;
}

int flotilla_has_violations(sqlite3 *db){
  return FLOTILLA_HAS_VIOLATIONS(db);
}

void flotilla_set_violation_count(sqlite3 *db, i64 violationCount){
  db->nDeferredCons = violationCount;
  db->nDeferredImmCons = 0;
}

/*
** From the lowest bit: `cell_size_check` (1 bit), `secure_delete` (2), the `auto_vacuum` that awaits VACUUM
** plus 1 (2), `defer_foreign_keys` (1) and `analysis_limit`. Batons carry these bits, and the defaults are 0.
** Inside a transaction `defer_foreign_keys` is omitted, since it ends with that transaction.
*/
u64 flotilla_get_connection_pragmas(sqlite3 *db){
  int awaitsVacuum = db->nextAutovac>=0 && db->nextAutovac!=sqlite3BtreeGetAutoVacuum(db->aDb[0].pBt);
  return ((db->flags & SQLITE_CellSizeCk)!=0)
       | sqlite3BtreeSecureDelete(db->aDb[0].pBt, -1)<<1
       | (awaitsVacuum ? db->nextAutovac + 1 : 0)<<3
       | (db->autoCommit && (db->flags & SQLITE_DeferFKs))<<5
       | (u64)db->nAnalysisLimit<<6;
}

/* It clears no flag. */
void flotilla_set_connection_pragmas(sqlite3 *db, u32 bits){
  if( bits & 1 ) db->flags |= SQLITE_CellSizeCk;
  sqlite3BtreeSecureDelete(db->aDb[0].pBt, MIN((bits>>1) & 3, 2));
  db->nextAutovac = (int)((bits>>3) & 3) - 1;
  if( (bits>>5) & 1 ) db->flags |= SQLITE_DeferFKs;
  db->nAnalysisLimit = bits>>6;
  sqlite3ExpirePreparedStatements(db, 0);
}

int flotilla_has_temporary_database(sqlite3 *db){
  return db->aDb[1].pBt!=0;
}

/* Returns whether a schema has named an unknown collation. SQLite never removes its entry. */
int flotilla_has_added_collations(sqlite3 *db){
  const unsigned builtinCollationCount = 3;
  return db->aCollSeq.count > builtinCollationCount;
}

/*
** Lets SQLite parse a schema with LIKE under `PRAGMA case_sensitive_like`, which it would report as corrupt.
** The authorizer refuses the statements that would store a result of that function.
*/
void flotilla_mark_like_as_constant(sqlite3 *db){
  for(FuncDef *function = sqlite3HashFind(&db->aFunc, "like"); function; function = function->pNext){
    function->funcFlags |= SQLITE_FUNC_CONSTANT;
  }
}

int flotilla_is_like_case_sensitive(sqlite3 *db){
  FuncDef *function = sqlite3HashFind(&db->aFunc, "like");
  while( function && !(function->funcFlags & SQLITE_FUNC_CASE) ) function = function->pNext;
  return function!=0;
}

/* Removes the functions that `PRAGMA case_sensitive_like` defines. No statement is running. */
void flotilla_restore_builtin_like(sqlite3 *db){
  sqlite3ExpirePreparedStatements(db, 0);
  FuncDef *function = sqlite3HashInsert(&db->aFunc, "like", 0);
  while( function ){
    FuncDef *next = function->pNext;
    sqlite3DbFree(db, function);
    function = next;
  }
}

/* Where the objects of one schema are in another database file. */
typedef struct {
  int sourceCookie;
  int targetCookie;
  Pgno (*mapRootPage)(const void *argument, Pgno rootPage);
  const void *argument;
} FlotillaRelocation;

/* Returns 0, and discards the parsed schema, if that is not the source's. */
int flotilla_relocate_schema(sqlite3 *db, const FlotillaRelocation *relocation){
  Schema *schema = db->aDb[0].pSchema;
  if( schema->schema_cookie!=relocation->sourceCookie || (db->mDbFlags & DBFLAG_SchemaChange) ){
    sqlite3ResetAllSchemasOfConnection(db);
    return 0;
  }
  schema->schema_cookie = relocation->targetCookie;
  if( !relocation->mapRootPage ) return 1;
  for(HashElem *entry = sqliteHashFirst(&schema->tblHash); entry; entry = sqliteHashNext(entry)){
    Table *table = sqliteHashData(entry);
    table->tnum = relocation->mapRootPage(relocation->argument, table->tnum);
    for(Index *index = table->pIndex; index; index = index->pNext){
      index->tnum = relocation->mapRootPage(relocation->argument, index->tnum);
    }
  }
  return 1;
}
