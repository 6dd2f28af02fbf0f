/* Moves state that SQLite keeps in memory for a whole statement to temporary files (journal/bugs/bulk-statements-out-of-memory.md). */

/* A RowSet needs 24 bytes for each rowid. */
#define FLOTILLA_MAX_ROWSET_COUNT 131072
/* The limit on the rows that a sorter's merge holds at once. Their buffers can be twice as large. */
#define FLOTILLA_MAX_MERGE_BYTES (32 << 20)

/* The offsets of the registers that follow a RowSet. */
enum { FLOTILLA_HAS_SPILLED = 1, FLOTILLA_EMPTY_RECORD, FLOTILLA_FREE_COUNT };

static void flotillaCodeSpillState(Parse *parse, int rowSetRegister){
  assert( rowSetRegister==parse->nMem );
  parse->nMem += FLOTILLA_FREE_COUNT;
  sqlite3VdbeAddOp3(parse->pVdbe, OP_Null, 0, rowSetRegister, rowSetRegister + FLOTILLA_EMPTY_RECORD);
  sqlite3VdbeAddOp2(parse->pVdbe, OP_Integer, FLOTILLA_MAX_ROWSET_COUNT, rowSetRegister + FLOTILLA_FREE_COUNT);
}

/* Opens an empty ephemeral table, unless the RowSet has one already. */
static void flotillaCodeSpillTable(Vdbe *vdbe, int rowSetRegister, int cursor){
  int skipAddress = sqlite3VdbeAddOp1(vdbe, OP_NotNull, rowSetRegister + FLOTILLA_HAS_SPILLED);
  sqlite3VdbeAddOp3(vdbe, OP_OpenEphemeral, cursor, 0, rowSetRegister + FLOTILLA_EMPTY_RECORD);
  sqlite3VdbeAddOp2(vdbe, OP_Integer, 1, rowSetRegister + FLOTILLA_HAS_SPILLED);
  sqlite3VdbeJumpHere(vdbe, skipAddress);
}

static void flotillaCodeRowSetTransfer(Vdbe *vdbe, int rowSetRegister, int keyRegister, int cursor){
  int loopAddress = sqlite3VdbeAddOp3(vdbe, OP_RowSetRead, rowSetRegister, 0, keyRegister);
  sqlite3VdbeAddOp3(vdbe, OP_Insert, cursor, rowSetRegister + FLOTILLA_EMPTY_RECORD, keyRegister);
  sqlite3VdbeGoto(vdbe, loopAddress);
  sqlite3VdbeJumpHere(vdbe, loopAddress);
}

/* Moves a full RowSet to an ephemeral table, whose cursor it returns. A small DELETE, as in a cascade, never opens it. */
static int flotillaCodeRowSetSpill(Parse *parse, int rowSetRegister, int keyRegister){
  Vdbe *vdbe = parse->pVdbe;
  int cursor = parse->nTab++;
  int skipAddress = sqlite3VdbeAddOp3(vdbe, OP_IfPos, rowSetRegister + FLOTILLA_FREE_COUNT, 0, 1);
  flotillaCodeSpillTable(vdbe, rowSetRegister, cursor);
  flotillaCodeRowSetTransfer(vdbe, rowSetRegister, keyRegister, cursor);
  sqlite3VdbeAddOp2(vdbe, OP_Integer, FLOTILLA_MAX_ROWSET_COUNT, rowSetRegister + FLOTILLA_FREE_COUNT);
  sqlite3VdbeJumpHere(vdbe, skipAddress);
  return cursor;
}

/*
** Precedes the OP_RowSetRead of the loop that deletes. After a spill the table gets all rowids, so they stay in
** ascending order, and each iteration starts three opcodes before the loop's body.
*/
static void flotillaCodeSpilledLoopStart(Vdbe *vdbe, int rowSetRegister, int keyRegister, int cursor){
  int skipAddress = sqlite3VdbeAddOp1(vdbe, OP_IsNull, rowSetRegister + FLOTILLA_HAS_SPILLED);
  flotillaCodeRowSetTransfer(vdbe, rowSetRegister, keyRegister, cursor);
  sqlite3VdbeAddOp1(vdbe, OP_Rewind, cursor);
  sqlite3VdbeAddOp2(vdbe, OP_Rowid, cursor, keyRegister);
  sqlite3VdbeGoto(vdbe, sqlite3VdbeCurrentAddr(vdbe) + 2);
  sqlite3VdbeJumpHere(vdbe, skipAddress);
}

/* Runs when the OP_RowSetRead at `loopAddress` finds no rowid, as it does for each row after a spill. */
static void flotillaCodeSpilledLoopEnd(Vdbe *vdbe, int rowSetRegister, int loopAddress, int cursor){
  int skipAddress = sqlite3VdbeAddOp1(vdbe, OP_IsNull, rowSetRegister + FLOTILLA_HAS_SPILLED);
  sqlite3VdbeAddOp2(vdbe, OP_Next, cursor, loopAddress - 2);
  sqlite3VdbeJumpHere(vdbe, skipAddress);
}

/*
** Replaces OP_RowSetTest in the term `batch` of an OR, where the last term is -1 and adds no rowid. A full RowSet is only
** tested, and an ephemeral table gets the further rowids. Returns the address of the jump that a duplicate takes.
*/
static int flotillaCodeDuplicateTest(Vdbe *vdbe, int rowSetRegister, int keyRegister, int cursor, int batch){
  int freeAddress = sqlite3VdbeAddOp3(vdbe, OP_IfPos, rowSetRegister + FLOTILLA_FREE_COUNT, 0, batch>=0);
  int fullTestAddress = sqlite3VdbeAddOp4Int(vdbe, OP_RowSetTest, rowSetRegister, 0, keyRegister, -1);
  flotillaCodeSpillTable(vdbe, rowSetRegister, cursor);
  sqlite3VdbeAddOp3(vdbe, OP_NotExists, cursor, sqlite3VdbeCurrentAddr(vdbe) + 2, keyRegister);
  sqlite3VdbeJumpHere(vdbe, fullTestAddress);
  int duplicateAddress = sqlite3VdbeAddOp0(vdbe, OP_Goto);
  if( batch>=0 ) sqlite3VdbeAddOp3(vdbe, OP_Insert, cursor, rowSetRegister + FLOTILLA_EMPTY_RECORD, keyRegister);
  sqlite3VdbeGoto(vdbe, sqlite3VdbeCurrentAddr(vdbe) + 2);
  sqlite3VdbeJumpHere(vdbe, freeAddress);
  sqlite3VdbeAddOp4Int(vdbe, OP_RowSetTest, rowSetRegister, duplicateAddress, keyRegister, batch);
  return duplicateAddress;
}

/* Merges the `runCount` runs at `*offset` of the task's file, and appends the result to `output` as one run. */
static int flotillaMergeRunGroup(SortSubtask *task, int runCount, i64 *offset, SorterFile *output){
  MergeEngine *merger = 0;
  int result = vdbeMergeEngineLevel0(task, runCount, offset, &merger);
  if( result==SQLITE_OK ) result = vdbeMergeEngineInit(task, merger, INCRINIT_NORMAL);
  if( result==SQLITE_OK ){
    i64 runBytes = 0;
    int maxRowBytes = 0, isFinished = 0;
    PmaWriter writer;
    /* Each reader has consumed its first row. */
    for(PmaReader *reader = merger->aReadr; reader < merger->aReadr + runCount; reader++){
      runBytes += sqlite3VarintLen(reader->nKey) + reader->nKey + reader->iEof - reader->iReadOff;
    }
    vdbePmaWriterInit(output->pFd, &writer, task->pSorter->pgsz, output->iEof);
    vdbePmaWriteVarint(&writer, runBytes);
    while( result==SQLITE_OK && !isFinished && !writer.eFWErr ){
      PmaReader *reader = &merger->aReadr[merger->aTree[1]];
      vdbePmaWriteVarint(&writer, reader->nKey);
      vdbePmaWriteBlob(&writer, reader->aKey, reader->nKey);
      maxRowBytes = MAX(maxRowBytes, reader->nKey);
      int isInterrupted = FLOTILLA_CHARGE(task->pSorter->db, FLOTILLA_OPCODE_WORK + reader->nKey);
      result = isInterrupted ? SQLITE_INTERRUPT : vdbeMergeEngineStep(merger, &isFinished);
    }
    int writeResult = vdbePmaWriterFinish(&writer, &output->iEof, &task->nSpill);
    if( result==SQLITE_OK ) result = writeResult;
    task->flotillaMergeBytes += maxRowBytes;
  }
  vdbeMergeEngineFree(merger);
  return result;
}

/* SQLite's merge holds one row of every run. This merges adjacent runs until their largest rows are within the limit. */
static int flotillaReduceRuns(VdbeSorter *sorter){
  SortSubtask *task = &sorter->aTask[0];
  int groupSize = MAX(2, MIN(FLOTILLA_MAX_MERGE_BYTES / sorter->mxKeysize, SORTER_MAX_MERGE_COUNT));
  int result = SQLITE_OK;
  while( result==SQLITE_OK && task->flotillaMergeBytes>FLOTILLA_MAX_MERGE_BYTES && task->nPMA>groupSize ){
    SorterFile output = {0};
    i64 offset = 0;
    result = vdbeSorterOpenTempFile(sorter->db, 0, &output.pFd);
    if( result!=SQLITE_OK ) break;
    task->flotillaMergeBytes = 0;
    for(int index = 0; result==SQLITE_OK && index < task->nPMA; index += groupSize){
      result = flotillaMergeRunGroup(task, MIN(groupSize, task->nPMA - index), &offset, &output);
    }
    sqlite3OsCloseFree(task->file.pFd);
    task->file = output;
    task->nPMA = (task->nPMA + groupSize - 1) / groupSize;
  }
  return result;
}
