//! Our changes to SQLite's source. `extension.c` defines the names that start with `flotilla`.

use crate::patch::{Patch, patch, patch_unique};

/// Each use changes the next of the three places where INSERT generates a rowid.
const MARK_RANDOM_ROWID: Patch = patch(
    "int regAutoinc = 0;   /* Register holding the AUTOINCREMENT counter */",
    "OP_NewRowid, iDataCur, regRowid, regAutoinc);",
    "OP_NewRowid, iDataCur, regRowid, (regAutoinc)); sqlite3VdbeChangeP5(v, FLOTILLA_HAS_RANDOM_ROWID(pTab));",
);

const COUNT_REPLACED_ROW: &str = "$0 sqlite3VdbeAddOp3(v, OP_FkCounter, 0, 0, 1);";

pub const PATCHES: &[Patch] = &[
    patch_unique("unsigned nProgressOps;", "$0 FlotillaState flotilla; int flotillaDepth;"),
    patch(
        "\ncase OP_ClrSubtype:",
        "pIn1->flags &=",
        "if( pOp->p2 ){
           flotillaRunOperation(db, pOp->p2, pIn1);
           if( db->mallocFailed ) goto no_mem;
           break;
         } $0",
    ),
    // Interruption. SQLite calls the progress handler only at jumps, by the count of opcodes, and also after
    // a commit. We call it before any opcode, by the amount of work. The first opcode after an interrupted
    // loop fails, so nothing uses that loop's incomplete result.
    patch("if( db->xProgress ){\n    u32 iPrior", "db->xProgress", "0"),
    patch_unique("nVmStep++;", "$0 FLOTILLA_CHECK(FLOTILLA_OPCODE_WORK + db->flotilla.valueWork);"),
    // No opcode processes the whole of these large blocks, so they must not make each one check the progress.
    patch_unique("aNew = sqlite3Realloc(pSorter->list.aMemory, nNew);", "FLOTILLA_ALLOCATE_BUFFER(pSorter->db, $0)"),
    patch_unique("sCheck.aPgRef = sqlite3MallocZero((sCheck.nCkPage / 8)+ 1);", "FLOTILLA_ALLOCATE_BUFFER(db, $0)"),
    // The opcodes with many operands. A parameter can be each of them without occupying more memory.
    patch_unique("applyAffinity(pIn1, aCol[i].affinity,", "FLOTILLA_CHECK_TEXT(pIn1); $0"),
    patch_unique("applyAffinity(pIn1, zAffinity[0],", "FLOTILLA_CHECK_TEXT(pIn1); $0"),
    patch_unique("applyAffinity(pRec, zAffinity[0],", "FLOTILLA_CHECK_TEXT(pRec); $0"),
    patch_unique(
        "(*pCtx->pFunc->xSFunc)(pCtx, pCtx->argc, pCtx->argv);/* IMP: R-24505-23230 */\n\n  /* If the function",
        "if( db->flotilla.valueWork && flotillaHasOversizedArguments(pCtx) ) goto too_big; $0",
    ),
    // VACUUM commits by a copy of its file, without the commit hook that decides a cancellation.
    patch_unique(
        "rc = sqlite3BtreeCopyFile(pMain, pTemp);",
        "if( db->xCommitCallback && db->xCommitCallback(db->pCommitArg) ) rc = SQLITE_INTERRUPT; else $0",
    ),
    // After that copy it must not fail, and so does not commit its temporary file.
    patch_unique("rc = sqlite3BtreeCommit(pTemp);", "if( pOut ) $0"),
    // The loops whose time is more than linear in their input. LIKE and GLOB:
    patch("struct compareInfo {", "u8 noCase;", "$0 sqlite3 *db;"),
    patch(
        "static int patternCompare(",
        "while( (c = Utf8Read(zPattern))!=0 ){",
        "$0 if( pInfo->db && FLOTILLA_CHARGE(pInfo->db, 4) ) return SQLITE_NOWILDCARDMATCH;",
    ),
    patch(
        "static int patternCompare(",
        "while( c2 && c2!=']' ){",
        "$0 if( pInfo->db && FLOTILLA_CHARGE(pInfo->db, 4) ) return SQLITE_NOWILDCARDMATCH;",
    ),
    patch(
        "static void likeFunc(",
        "if( zA && zB ){",
        "$0 backupInfo = *pInfo; backupInfo.db = db; pInfo = &backupInfo;",
    ),
    patch(
        "static void instrFunc(",
        "N++;",
        "$0 if( zHaystack[0]==firstChar && FLOTILLA_CHARGE(context->pOut->db, 8 + nNeedle/8) ) break;",
    ),
    patch(
        "static void replaceFunc(",
        "for(i=j=0; i<=loopLimit; i++){",
        "$0 if( zStr[i]==zPattern[0] && FLOTILLA_CHARGE(db, 8 + nPattern/8) ) break;",
    ),
    patch(
        "static void trimFunc(",
        "zIn += len;",
        "$0 if( FLOTILLA_CHARGE(context->pOut->db, (8 + (i64)len/8)*i) ) break;",
    ),
    patch(
        "static void trimFunc(",
        "if( i>=nChar ) break;\n        nIn -= len;",
        "$0 if( FLOTILLA_CHARGE(context->pOut->db, (8 + (i64)len/8)*i) ) break;",
    ),
    patch(
        "static void unhexFunc(",
        "u32 ch = Utf8Read(zHex);",
        "$0 if( FLOTILLA_CHARGE(pCtx->pOut->db, nPass) ) goto unhex_null;",
    ),
    patch(
        "static int jsonMergePatch(",
        "iTCursor = iTStart;",
        "if( FLOTILLA_CHARGE(pTarget->db, pTarget->nBlob) ) return JSON_MERGE_BADTARGET; $0",
    ),
    patch(
        "static u32 jsonLookupStep(\n",
        "if( zPath[0]==0 ){",
        "if( pParse->db && FLOTILLA_CHARGE(pParse->db, pParse->nBlob/8) ) return JSON_LOOKUP_ERROR; $0",
    ),
    // Each comparison of a label may skip any number of escaped line ends.
    patch_unique(
        "if( jsonLabelCompare(zKey, nKey,",
        "if( !rawKey && pParse->db && FLOTILLA_CHARGE(pParse->db, nKey) ) return JSON_LOOKUP_ERROR; $0",
    ),
    patch_unique(
        "isEqual = jsonLabelCompare(",
        "if( FLOTILLA_CHARGE(pTarget->db, szPLabel) ) return JSON_MERGE_BADTARGET; $0",
    ),
    // FTS3's parser, which has no access to its connection, may tokenize the rest of the query for each token.
    patch(
        "static int getNextToken(",
        "*pnConsumed = n;",
        "$0 if( !flotillaHooks.recordWork(n) ){ *ppExpr = 0; return SQLITE_NOMEM; }",
    ),
    patch(
        "static int fts3PendingTermsAdd(",
        "if( iPos>=nWord )",
        "if( FLOTILLA_CHARGE(p->db, 8*(i64)p->nIndex) ){ rc = SQLITE_INTERRUPT; break; } $0",
    ),
    // Each letter of the format may read all positions of the row.
    patch(
        "static int fts3MatchinfoValues(",
        "pInfo->flag = zArg[i];",
        "$0 if( FLOTILLA_CHARGE(pTab->db, 1024*(i64)i) ){ rc = SQLITE_INTERRUPT; break; }",
    ),
    patch(
        "static int fts5ExprPopulatePoslistsCb(",
        "if( nQuery>FTS5_MAX_TOKEN_SIZE )",
        "if( FLOTILLA_CHARGE(pExpr->pConfig->db, 4*pExpr->nPhrase) ) return SQLITE_INTERRUPT; $0",
    ),
    patch(
        "static int fts3BestSnippet(",
        "fts3SnippetDetails(",
        "if( FLOTILLA_CHARGE(((Fts3Table*)pCsr->base.pVtab)->db, (i64)nList*nSnippet) ){
           rc = SQLITE_INTERRUPT; break;
         } $0",
    ),
    patch(
        "static int fts3MatchinfoLcs(",
        "while( nLive>0 ){",
        "$0 if( FLOTILLA_CHARGE(((Fts3Table*)pCsr->base.pVtab)->db, pInfo->nPhrase) ){
           rc = SQLITE_INTERRUPT; goto matchinfo_lcs_out;
         }",
    ),
    patch_unique(
        "int iMinPos = 0x7FFFFFFF;",
        "$0 if( FLOTILLA_CHARGE(pTab->db, nToken) ){ rc = SQLITE_INTERRUPT; break; }",
    ),
    patch_unique("int fts5ExprNearIsMatch(", "$0sqlite3 *db, "),
    patch_unique("fts5ExprNearIsMatch(pRc,", "fts5ExprNearIsMatch(pExpr->pConfig->db, pRc,"),
    patch(
        "int fts5ExprNearIsMatch(",
        "do {",
        "$0 if( FLOTILLA_CHARGE(db, 4*pNear->nPhrase) ){ rc = SQLITE_INTERRUPT; goto ismatch_out; }",
    ),
    patch(
        "static int fts5CacheInstArray(Fts5Cursor *pCsr){",
        "if( iBest<0 ) break;",
        "$0 if( FLOTILLA_CHARGE(((Fts5Table*)pCsr->base.pVtab)->pConfig->db, nIter) ){
           rc = SQLITE_INTERRUPT; break;
         }",
    ),
    // `snippet` and `highlight` call this function in their inner loops.
    patch(
        "static int fts5ApiInst(",
        "int rc = SQLITE_OK;",
        "$0 if( FLOTILLA_CHARGE(((Fts5Table*)pCsr->base.pVtab)->pConfig->db, 4) ) return SQLITE_INTERRUPT;",
    ),
    // The insertion sorts of a tokenizer's options, which have no access to their connection.
    patch(
        "static int fts5UnicodeAddExceptions(",
        "nNew++;",
        "$0 if( !flotillaHooks.recordWork(nNew) ){ rc = SQLITE_NOMEM; break; }",
    ),
    patch(
        "static int unicodeAddExceptions(",
        "nNew++;",
        "$0 if( !flotillaHooks.recordWork(nNew) ){ p->aiException = aNew; return SQLITE_NOMEM; }",
    ),
    // The compiler compares each pair of these terms, without an allocation.
    patch(
        "static int resolveOrderGroupBy(",
        "for(j=0; j<pSelect->pEList->nExpr; j++){",
        "$0 if( FLOTILLA_CHARGE(pParse->db, 64) ){ sqlite3OomFault(pParse->db); return 1; }",
    ),
    patch_unique(
        "if( NEVER(pItem->pFExpr==pExpr) ) break;",
        "$0 if( FLOTILLA_CHARGE(pParse->db, 64) ){ sqlite3OomFault(pParse->db); break; }",
    ),
    // A rename searches a list of all tokens for each name. DROP COLUMN, which has no context, needs its two results.
    patch(
        "static RenameToken *renameTokenFind(",
        "if( (*pp)->p==pPtr ){",
        "if( pCtx && FLOTILLA_CHARGE(pParse->db, 4) ){ return 0; } $0",
    ),
    patch(
        "void sqlite3RenameTokenRemap(Parse *pParse, const void *pTo, const void *pFrom){",
        "if( p->p==pFrom ){",
        "if( FLOTILLA_CHARGE(pParse->db, 4) ){ break; } $0",
    ),
    patch_unique(
        "while( pRename->pList ){",
        "$0 if( FLOTILLA_CHARGE(db, 8*(i64)pRename->nList + nSql/8) ){ rc = SQLITE_INTERRUPT; break; }",
    ),
    // A compound that ends in VALUES is exempt from SQLite's limit on terms, and compiles in quadratic time.
    patch_unique(
        "if( (p->selFlags & (SF_MultiValue|SF_Values))==0",
        "if( (p->selFlags & (cnt>20000 ? SF_MultiValue : SF_MultiValue|SF_Values))==0",
    ),
    patch_unique(
        "x.pCList = findLeftmostExprlist(pSubq);",
        "if( pNew==0 ){ break; } $0",
    ),
    // The depth of expressions: see depth.c.
    patch_unique("struct yyStackEntry {", "$0 int flotillaDepth;"),
    patch_unique("yytos->major = yyMajor;", "$0 yytos->flotillaDepth = 0;"),
    patch_unique("case 197: /* expr ::= expr AND expr */", "$0\n#define FLOTILLA_AND_RULE 197"),
    patch_unique(
        "yymsp->major = (YYCODETYPE)yygoto;",
        "$0 flotillaReduceDepth(yypParser->pParse->db, yymsp, -yysize, yygoto==yyRuleInfoLhs[FLOTILLA_AND_RULE]);",
    ),
    patch_unique("exprDup(db, p, flags, 0)", "flotillaCopyExpression(db, p, flags)"),
    patch_unique(
        "pExpr->pLeft = substExpr(pSubst, pExpr->pLeft);",
        "pSubst->pParse->db->flotillaDepth++; $0",
    ),
    patch("substExprList(pSubst, pWin->pOrderBy);", "}", "$0 pSubst->pParse->db->flotillaDepth--;"),
    patch_unique("struct Select {", "$0 int flotillaDepth;"),
    patch_unique("pNew->nSelectRow = 0;", "$0 pNew->flotillaDepth = 0;"),
    patch_unique("pNew->nSelectRow = p->nSelectRow;", "$0 pNew->flotillaDepth = db->flotillaDepth;"),
    patch_unique("xSelectCallback = selectExpander;", "xSelectCallback = flotillaExpandSelect;"),
    patch_unique(
        "int sqlite3ExprCheckHeight(Parse *pParse, int nHeight){",
        "$0 flotillaCheckDepth(pParse->db, nHeight);",
    ),
    // VALUES with a window function recurses once for each row. The allocation checks the stack.
    patch(
        "SQLITE_PRIVATE int sqlite3Select(\n",
        "v = sqlite3GetVdbe(pParse);",
        "$0 sqlite3DbFree(db, sqlite3DbMallocRawNN(db, 1));",
    ),
    // Foreign keys that are on only by default affect no schema change. Migration tools assume SQLite's
    // default, or turn them off on another stream, and the implicit DELETE of DROP TABLE would cascade.
    patch(
        "void sqlite3FkDropTable(Parse *pParse, SrcList *pName, Table *pTab){",
        "Vdbe *v = sqlite3GetVdbe(pParse);",
        "$0 if( sqlite3FkReferences(pTab) && flotillaSkipForeignKeys(db) ) return;",
    ),
    patch_unique(
        "isLegacy==0 || (db->flags & SQLITE_ForeignKeys)",
        "$0 && !flotillaSkipForeignKeys(db)",
    ),
    patch_unique(
        "if( (db->flags&SQLITE_ForeignKeys) && pNew->u.tab.pFKey && pDflt",
        "$0 && !flotillaSkipForeignKeys(db)",
    ),
    patch("\ncase OP_FkCounter:", "break;", "db->flotilla.hasCountedViolations |= FLOTILLA_HAS_VIOLATIONS(db); $0"),
    patch_unique(
        "db->nDeferredImmCons = pSavepoint->nDeferredImmCons;",
        "$0 db->flotilla.hasCountedViolations |= FLOTILLA_HAS_VIOLATIONS(db);",
    ),
    patch(
        "case PragTyp_FOREIGN_KEY_CHECK: {",
        "if( pParent==0 ) continue;",
        "$0 if( flotillaOmitsKey(pParse, pFK, pParent) ) continue;",
    ),
    patch(
        "case PragTyp_FOREIGN_KEY_CHECK: {",
        "aiCols = 0;",
        "$0 if( flotillaOmitsKey(pParse, pFK, pParent) ) continue;",
    ),
    patch_unique(
        r#"sqlite3VdbeMultiLoad(v, regResult+2, "siX", pFK->zTo, i-1);"#,
        "$0 flotillaIdentifyViolation(pParse, pFK, regResult);",
    ),
    patch(
        "case PragTyp_FLAG: {",
        "if( sqlite3GetBoolean(zRight, 0) ){",
        "if( mask & SQLITE_ForeignKeys ) db->flotilla.hasDefaultForeignKeys = 0;
         u64 previousFlags = db->flags; $0",
    ),
    // A flag changes when its pragma is compiled, but SQLite expires statements only when it runs, which it
    // does not under EXPLAIN. And `PRAGMA foreign_keys = ON`, which applications repeat, must expire none.
    patch(
        "case PragTyp_FLAG: {",
        "sqlite3VdbeAddOp0(v, OP_Expire);",
        "if( db->flags!=previousFlags ) sqlite3ExpirePreparedStatements(db, 0);",
    ),
    // A statement that was compiled under `defer_foreign_keys` neither undoes a violation nor obeys RESTRICT.
    patch_unique("db->flags &= ~(u64)SQLITE_DeferFKs;", "flotillaEndDeferral(db);"),
    patch_unique("db->flags &= ~(u64)(SQLITE_DeferFKs|", "flotillaEndDeferral(db); $0"),
    // A schema that is parsed inside a transaction may have uncommitted objects, so a rollback must discard it.
    patch(
        "case PragTyp_FLAG: {",
        "sqlite3ResetAllSchemasOfConnection(db);",
        "$0 if( !db->autoCommit ) db->mDbFlags |= DBFLAG_SchemaChange;",
    ),
    // With `journal_mode = MEMORY`, a large journal moves to a temporary file, which can spill to disk.
    patch("static int pager_open_journal(Pager *pPager){", "sqlite3MemJournalOpen(pPager->jfd);", "$0 flotillaOpenJournal(pPager);"),
    patch_unique(
        "rc = sqlite3JournalOpen(pPager->pVfs, 0, pPager->sjfd, flags, nStmtSpill);",
        "$0 if( nStmtSpill<0 ) flotillaLimitJournal(pPager->pVfs, pPager->sjfd);",
    ),
    // A DELETE with a foreign key or a trigger first collects its rowids: see spilling.c.
    patch_unique("sqlite3VdbeAddOp2(v, OP_Null, 0, iRowSet);", "flotillaCodeSpillState(pParse, iRowSet);"),
    patch_unique(
        "sqlite3VdbeAddOp2(v, OP_RowSetAdd, iRowSet, iKey);",
        "$0 iEphCur = flotillaCodeRowSetSpill(pParse, iRowSet, iKey);",
    ),
    patch_unique(
        "addrLoop = sqlite3VdbeAddOp3(v, OP_RowSetRead, iRowSet, 0, iKey);",
        "flotillaCodeSpilledLoopStart(v, iRowSet, iKey, iEphCur); $0",
    ),
    patch(
        "addrLoop = sqlite3VdbeAddOp3(v, OP_RowSetRead, iRowSet, 0, iKey);",
        "sqlite3VdbeGoto(v, addrLoop);\n      sqlite3VdbeJumpHere(v, addrLoop);",
        "$0 flotillaCodeSpilledLoopEnd(v, iRowSet, addrLoop, iEphCur);",
    ),
    // An OR that searches several indexes collects the rowids that it has returned.
    patch_unique("int regRowset = 0;", "$0 int spillCursor = 0;"),
    patch_unique(
        "sqlite3VdbeAddOp2(v, OP_Null, 0, regRowset);",
        "flotillaCodeSpillState(pParse, regRowset); spillCursor = pParse->nTab++;",
    ),
    patch_unique(
        "sqlite3VdbeAddOp4Int(v, OP_RowSetTest, regRowset, 0,\n                                          regRowid, iSet);",
        "flotillaCodeDuplicateTest(v, regRowset, regRowid, spillCursor, iSet);",
    ),
    // A sorter sums the largest row of each run, which its merge may hold at once.
    patch_unique("struct SortSubtask {", "$0 i64 flotillaMergeBytes;"),
    patch_unique(
        "vdbePmaWriteVarint(&writer, pList->szPMA);",
        "$0 int maxRowBytes = 0;
         for(p=pList->pList; p; p=p->u.pNext) maxRowBytes = MAX(maxRowBytes, p->nVal);
         pTask->flotillaMergeBytes += maxRowBytes;",
    ),
    patch_unique(
        "rc = vdbeSorterMergeTreeBuild(pSorter, &pMain);",
        "rc = flotillaReduceRuns(pSorter); if( rc==SQLITE_OK ) $0",
    ),
    // The VFS has each page as it was before the transaction, so the main file's journal has only page numbers.
    patch_unique("struct Pager {", "$0 u8 flotillaOmitsJournalPages;"),
    patch_unique("((pPager->pageSize) + 8)", "(pPager->flotillaOmitsJournalPages ? 4 : $0)"),
    patch(
        "int pagerAddPageToRollbackJournal(PgHdr *pPg){",
        "pData2 = pPg->pData;",
        "if( pPager->flotillaOmitsJournalPages ){
           pPg->flags |= PGHDR_NEED_SYNC;
           rc = write32bits(pPager->jfd, iOff, pPg->pgno);
           if( rc!=SQLITE_OK ) return rc;
         }else{ $0",
    ),
    patch_unique("pPager->journalOff += 8 + pPager->pageSize;", "} pPager->journalOff += JOURNAL_PG_SZ(pPager);"),
    patch(
        "static int pager_playback_one_page(",
        "rc = sqlite3OsRead(jfd,",
        "int isOmitted = isMainJrnl && pPager->flotillaOmitsJournalPages; if( !isOmitted ) $0",
    ),
    patch("static int pager_playback_one_page(", "*pOffset += ", "$0isMainJrnl ? JOURNAL_PG_SZ(pPager) : "),
    patch(
        "static int pager_playback_one_page(",
        "if( isMainJrnl ){",
        "if( isOmitted ){
           if( !isSavepnt && flotillaEvictPage(pPager, pgno) ) return SQLITE_OK;
           rc = sqlite3OsFileControl(pPager->fd, FLOTILLA_READ_COMMITTED_PAGE, &(FlotillaPage){pgno, aData});
           if( rc ) return rc;
         }else $0",
    ),
    // So VACUUM need not fetch the pages that it overwrites. If it fails, it discards the whole page cache.
    patch_unique(
        "sqlite3PagerGet(pDestPager, iDest, &pDestPg, 0)",
        "sqlite3PagerGet(pDestPager, iDest, &pDestPg,
           iDest>1 && nSrcPgsz==nDestPgsz && pDestPager->flotillaOmitsJournalPages ? PAGER_GET_NOCONTENT : 0)",
    ),
    // A freed overflow page that becomes the freelist's trunk would be a second miss, after that of its leaf.
    patch_unique(
        "if( pPage==0 && SQLITE_OK!=(rc = btreeGetPage(pBt, iPage, &pPage, 0)) ){",
        "int getFlags = 0;
         if( pPage==0 && (SQLITE_OK!=(rc = flotillaJournalUnreadPage(pBt->pPager, iPage, &getFlags))
                       || SQLITE_OK!=(rc = btreeGetPage(pBt, iPage, &pPage, getFlags))) ){",
    ),
    // See src/transaction_state.rs. SQLite's rollback hook omits some rollbacks of read transactions.
    patch_unique("if( db->xRollbackCallback && (inTrans", "db->flotilla.rollbackCount++; $0"),
    // SQLite ignores the errors of some nested statements, such as those that load statistics. If one has rolled back
    // the transaction, the enclosing write must not succeed.
    patch("struct Vdbe {", "AuxData *pAuxData;", "$0 i64 flotillaInitialRollbackCount;"),
    patch_unique("db->nVdbeActive++;\n      if( p->readOnly==0 )", "p->flotillaInitialRollbackCount = db->flotilla.rollbackCount; $0"),
    patch(
        "int sqlite3VdbeHalt(Vdbe *p){",
        "closeAllCursors(p);",
        "if( p->rc==SQLITE_OK && !p->readOnly && p->flotillaInitialRollbackCount!=db->flotilla.rollbackCount ){
           p->rc = SQLITE_ABORT_ROLLBACK;
           p->errorAction = OE_Rollback;
         } $0",
    ),
    // What a statement can show without reading a page that has it.
    patch_unique(
        "sInfo.zDatabase = db->aDb[iDb].zDbSName;",
        r#"$0 if( sqlite3FindTable(db, "sqlite_stat1", sInfo.zDatabase)
               || sqlite3FindTable(db, "sqlite_stat4", sInfo.zDatabase) ) flotillaHooks.recordStatisticsLoad();"#,
    ),
    patch(
        "static int rtreeQueryStat1(",
        "zSql = sqlite3_mprintf(",
        "flotillaHooks.recordStatisticsLoad(); $0",
    ),
    patch("\ncase OP_VOpen:", "pModule = pVtab->pModule;", "$0 flotillaOpenVirtualTable(pModule);"),
    // Unlike a query, the integrity check does not notice that another connection has changed the FTS5 index.
    patch(
        "static int fts5IntegrityMethod(",
        "rc = sqlite3Fts5StorageIntegrity(",
        "rc = fts5NewTransaction(pTab); if( rc==SQLITE_OK ) $0",
    ),
    // Pragmas whose answer would depend on the connection's previous users. FTS5, which prepares with
    // SQLITE_PREPARE_NO_VTAB, needs the connection's own `data_version`.
    patch(
        "case OP_ReadCookie: {",
        "pOut = out2Prerelease(p, pOp);",
        "if( iCookie==BTREE_DATA_VERSION && iDb==0 && !(p->prepFlags & SQLITE_PREPARE_NO_VTAB) ){
           iMeta = flotillaHooks.getDataVersion(iMeta);
         } $0",
    ),
    patch(
        "case PragTyp_MODULE_LIST: {",
        "sqlite3VdbeMultiLoad(",
        r#"if( !sqlite3_strglob("pragma_*", pMod->zName) || !sqlite3_strglob("json*", pMod->zName) ) continue;
           if( flotillaHooks.findModule(pMod->zName, &(void*){0}) ) continue; $0"#,
    ),
    patch_unique("(pTab->tabFlags & TF_MaybeReanalyze)!=0", "1"),
    // `pragma_journal_mode` agrees with the statement, which the engine answers itself.
    patch_unique(
        "pOut->z = (char *)sqlite3JournalModename(eNew);",
        r#"if( strcmp(db->pVfs->zName, "flotilla")==0 ) eNew = PAGER_JOURNALMODE_WAL; $0"#,
    ),
    // `fts3_tokenizer` returns and accepts addresses of the process. Its option exempts bound arguments.
    patch_unique(r#"sqlite3Fts3InitHashTable(db,&pHash->hash,"fts3_tokenizer")"#, "SQLITE_OK"),
    // `EXPLAIN` would show an address too.
    patch_unique(r#""vtab:%p", pVtab"#, r#""vtab""#),
    // A module that is registered at its first use keeps that statement's spelling, which later users would
    // see. And the pragmas have enough modules to change the order of `PRAGMA module_list`.
    patch_unique(
        "memcpy(zCopy, zName, nName+1);",
        "for(int index = 0; index <= nName; index++) zCopy[index] = sqlite3Tolower(zName[index]);",
    ),
    patch_unique(
        "pMod = sqlite3PragmaVtabRegister(db, zName);",
        "$0 if( pMod ) flotillaHooks.recordVirtualTableUse();",
    ),
    // `PRAGMA foreign_keys = SUSPEND` and `RESUME` also work inside a transaction, as this option does.
    // `IMMEDIATE` is `defer_foreign_keys = OFF`, except that it keeps the count of violations. `VERIFY` fails
    // unless that count is 0.
    patch(
        "case PragTyp_FLAG: {",
        "if( zRight==0 ){",
        r#"if( pPragma->iArg==SQLITE_ForeignKeys
            && (sqlite3_stricmp(zRight, "suspend")==0 || sqlite3_stricmp(zRight, "resume")==0) ){
             sqlite3_db_config(db, SQLITE_DBCONFIG_ENABLE_FKEY, sqlite3_stricmp(zRight, "resume")==0, (int*)0);
           }else if( pPragma->iArg==SQLITE_ForeignKeys && sqlite3_stricmp(zRight, "immediate")==0 ){
             db->flotilla.hasKeptViolations |= (db->flags & SQLITE_DeferFKs) && FLOTILLA_HAS_VIOLATIONS(db);
             flotillaEndDeferral(db);
           }else if( pPragma->iArg==SQLITE_ForeignKeys && sqlite3_stricmp(zRight, "verify")==0 ){
             sqlite3VdbeAddOp2(v, OP_FkIfZero, 1, sqlite3VdbeCurrentAddr(v)+2);
             sqlite3HaltConstraint(pParse, SQLITE_CONSTRAINT_FOREIGNKEY, OE_Abort, 0, P4_STATIC, P5_ConstraintFK);
           }else $0"#,
    ),
    // SQLite's own flag for this still runs the actions that the schema has cached.
    patch_unique(
        "Trigger *pAct = fkActionTrigger(pParse, pTab, pFKey, pChanges);",
        "if( pParse->db->flotilla.omitsForeignKeyActions ) continue; $0",
    ),
    // An import can check a file in which a virtual column fails on an old row. Indexes are still checked.
    patch(
        "case PragTyp_INTEGRITY_CHECK: {",
        "if( j==pTab->iPKey ) continue;",
        "$0 if( (pCol->colFlags & COLFLAG_VIRTUAL) && (db->flags & SQLITE_IgnoreChecks)
              && sqlite3BtreeIsReadonly(db->aDb[i].pBt) ) continue;",
    ),
    // After `PRAGMA case_sensitive_like = OFF`, an index can use LIKE again, as on any other connection.
    patch_unique("flags = SQLITE_FUNC_LIKE;", "flags = SQLITE_FUNC_LIKE | SQLITE_FUNC_CONSTANT;"),
    // If `PRAGMA case_sensitive_like` cannot define the connection's own function, SQLite changes the flags of
    // the previous one. That may be the built-in function of all connections.
    patch_unique(
        "pDef->funcFlags |= flags;",
        "if( db->nVdbeActive || (pDef->funcFlags & SQLITE_FUNC_BUILTIN) ) return; $0",
    ),
    // SQLite's generator is process-wide, has a mutex, and cannot be seeded by the simulator.
    patch(
        "void sqlite3_randomness(int N, void *pBuf){",
        "unsigned char *zBuf = pBuf;",
        "$0 if( N>0 && pBuf && flotillaHooks.fillRandom(pBuf, N) ) return;",
    ),
    // With a parameter as a LIMIT, or one that is 0 or 1 in a comparison, each execution would compile its
    // statement again, for a slightly better estimate. libSQL's SQLite 3.45 does not either.
    patch(
        "int sqlite3ExprIsInteger(const Expr *p, int *pValue, Parse *pParse, int bRSI){",
        "p->op==TK_VARIABLE && pParse!=0",
        "0",
    ),
    // Only the compiler reads the root pages of the parsed schema, so their relocation can wait for it.
    patch_unique("db->pParse = &sParse;", "$0 flotillaHooks.beginCompilation();"),
    // libSQL's functions and vector indexes.
    patch_unique(
        "sqlite3InsertBuiltinFuncs(aBuiltinFunc, ArraySize(aBuiltinFunc));",
        "$0 flotillaHooks.addBuiltinFunctions();",
    ),
    patch_unique(
        "if( pMod && sqlite3VtabEponymousTableInit(pParse, pMod) ){",
        "if( pMod==0 ) pMod = flotillaRegisterModule(db, zName); $0",
    ),
    patch_unique(
        "pIndex->nKeyCol = pList->nExpr;",
        "$0 pPIWhere = flotillaRestrictVectorIndex(pParse, pTab, pList, pPIWhere);",
    ),
    patch(
        "case PragTyp_INDEX_LIST:",
        "pIdx->pPartIdxWhere!=0",
        "flotillaIsPartialIndex(pIdx->pPartIdxWhere)",
    ),
    // libSQL's RANDOM ROWID. P5 of OP_NewRowid selects the algorithm that SQLite uses after the largest rowid.
    patch_unique(
        "pParse->sLastToken.z = zSql;",
        "if( lastTokenParsed==TK_RP && tokenType==TK_ID && pParse->pNewTable && pParse->pNewTable->nCol ){
           n = MAX(n, flotillaMatchRandomRowid(zSql));
         } $0",
    ),
    patch(
        "case 24: /* table_option ::= nm */",
        "if( yymsp[0].minor.yy0.n==6",
        "if( flotillaMatchRandomRowid(yymsp[0].minor.yy0.z)==(int)yymsp[0].minor.yy0.n ){
           int isStrict = sqlite3Tolower(yymsp[0].minor.yy0.z[0])=='s';
           yylhsminor.yy391 = FLOTILLA_RANDOM_ROWID | (isStrict ? TF_Strict : 0);
         }else $0",
    ),
    patch_unique("if( tabOpts & TF_Strict ){", "p->tabFlags |= tabOpts & FLOTILLA_RANDOM_ROWID; $0"),
    MARK_RANDOM_ROWID,
    MARK_RANDOM_ROWID,
    MARK_RANDOM_ROWID,
    patch("\ncase OP_NewRowid:", "if( !pC->useRandomRowid ){", "if( pOp->p5 ) pC->useRandomRowid = 1; $0"),
    patch_unique(
        "if( pDest->iPKey!=pSrc->iPKey ){",
        "if( FLOTILLA_HAS_RANDOM_ROWID(pDest) && !(db->mDbFlags & DBFLAG_Vacuum) ) return 0; $0",
    ),
    // A further flag, which no pragma shows or clears, zeroes the free space of changed pages as `secure_delete = FAST`
    // does. Old rows were a fifth of the bytes in layers (journal/storage-cpu.md).
    patch_unique("#define BTS_FAST_SECURE      0x000c", "#define BTS_FAST_SECURE 0x010c"),
    patch_unique("if( sqlite3PagerIsreadonly(pBt->pPager) ) pBt->btsFlags |= BTS_READ_ONLY;", "$0 pBt->btsFlags |= 0x0100;"),
    patch_unique("assert( BTS_FAST_SECURE==(BTS_OVERWRITE|BTS_SECURE_DELETE) );", ""),
    patch_unique("&= ~BTS_FAST_SECURE;", "&= ~0x000c;"),
    patch_unique("& BTS_FAST_SECURE)/BTS_SECURE_DELETE;", "& 0x000c)/BTS_SECURE_DELETE;"),
    // The count of rows read.
    patch("\nnext_tail:", "pC->nullRow = 0;", "$0 FLOTILLA_COUNT_ROW(pC, 1);"),
    patch("\nseek_not_found:", "if( res ){", "FLOTILLA_COUNT_ROW(p->apCsr[pOp->p1], !res); $0"),
    patch("\ncase OP_NotExists:", "pC->seekResult = res;", "$0 FLOTILLA_COUNT_ROW(pC, !res);"),
    patch("\ncase OP_Last:", "pC->nullRow = (u8)res;", "$0 FLOTILLA_COUNT_ROW(pC, !res);"),
    patch("\ncase OP_Rewind:", "pC->nullRow = (u8)res;", "$0 FLOTILLA_COUNT_ROW(pC, !res);"),
    patch(
        "\ncase OP_Count:",
        "pOut->u.i = nEntry;",
        "$0 if( !pOp->p3 ) FLOTILLA_COUNT_ROW(p->apCsr[pOp->p1], nEntry);",
    ),
    patch("\ncase OP_VFilter:", "pCur->nullRow = 0;", "$0 FLOTILLA_COUNT_VIRTUAL_ROW(pModule, !res);"),
    patch("\ncase OP_VNext:", "if( !res ){", "FLOTILLA_COUNT_VIRTUAL_ROW(pModule, !res); $0"),
    // The count of rows that REPLACE deletes, which `total_changes` omits. SQLite does not use P3 of this opcode,
    // and would overwrite the row of some tables without looking for it.
    patch("\ncase OP_FkCounter:", "if( pOp->p1 ){", "db->flotilla.replacedRowCount += pOp->p3; $0"),
    patch("/* If there are DELETE triggers on this table and the", "seenReplace = 1;", COUNT_REPLACED_ROW),
    patch("/* Generate code to handle collisions */", "seenReplace = 1;", COUNT_REPLACED_ROW),
    patch_unique("(ix==0 && pIdx->pNext==0)", "0"),
    // SQLITE_DBCONFIG_ENABLE_TRIGGER also turns off temporary triggers, which a change of the schema must not fire.
    patch(
        "Trigger *triggersReallyExist(",
        "pList = sqlite3TriggerList(pParse, pTab);",
        "if( (pParse->db->flags & SQLITE_EnableTrigger) || pParse->bReturning ) $0",
    ),
];
