//! Corrections of SQLite's own defects. The engine's `sqlite_defects` tests show after an upgrade of SQLite
//! which are still necessary.

use crate::patch::{Patch, patch, patch_unique};

pub const CORRECTIONS: &[&[Patch]] = &[QUERIES, WRITES, SCHEMA_EXPRESSIONS, VIRTUAL_TABLES];

const QUERIES: &[Patch] = &[
    // A loop that steps between the values of IN, instead of seeking each, ignores NULLS LAST, which `min` needs.
    patch_unique("pNew->wsFlags |= WHERE_IN_SEEKSCAN;", ""),
    // Another use of a CTE may have materialized it without its ORDER BY. A coroutine has only one use.
    patch_unique("pNew->u.btree.pOrderBy = pSrc->", "if( pSrc->fg.viaCoroutine ) $0"),
    // Rows with the same argument of a DISTINCT aggregate can differ in its FILTER, so none can be skipped.
    patch_unique(
        "pAggInfo->nFunc==1\n       && pAggInfo->aFunc[0].iDistinct>=0",
        REQUIRE_NO_FILTER,
    ),
    patch_unique("pAggInfo->nFunc==1 && pAggInfo->aFunc[0].iDistinct>=0", REQUIRE_NO_FILTER),
    // The count of rows before the first frame decreases for each row, not for each call of a window function.
    patch_unique("OP_IfPos, iSkip, 0, 1)", "OP_IfPos, iSkip, 0, 0)"),
    patch(
        "static void windowAggStep(",
        "if( addrIf ) sqlite3VdbeJumpHere(v, addrIf);",
        "$0 if( p->regSkipStep && !pWin->pNextWin ){
           sqlite3VdbeAddOp2(v, OP_AddImm, bInverse ? p->regSkipInv : p->regSkipStep, -1);
         }",
    ),
    // A subquery must not be copied into the branches of OR. EP_Subquery omits those of views and under COLLATE.
    patch_unique(
        "if( ExprHasProperty(pExpr, EP_Subquery) ) continue;  /* tag-20220303a */",
        "Walker subquerySearch = {.xExprCallback = sqlite3ExprWalkNoop, .xSelectCallback = sqlite3SelectWalkFail};
         if( sqlite3WalkExpr(&subquerySearch, pExpr)==WRC_Abort ) continue; $0",
    ),
    // The rows for one value of IN are equal only in the collation of the index.
    patch_unique(
        "if( j>=pLoop->nLTerm ) continue;",
        "$0 if( (pLoop->wsFlags & WHERE_INDEXED) && sqlite3StrICmp(pLoop->u.btree.pIndex->azColl[j],
                sqlite3ExprNNCollSeq(pWInfo->pParse, pOrderBy->a[i].pExpr)->zName) ) continue;",
    ),
    // If an OR of WHERE removes a row before a RIGHT JOIN, the rows that match it count as unmatched.
    patch(
        "if( pItem->fg.jointype & JT_RIGHT ) return SQLITE_OK;",
        "sSubBuild = *pBuilder;",
        "if( (pItem->fg.jointype & JT_LTORJ) && !constraintCompatibleWithOuterJoin(pTerm, pItem) ) continue; $0",
    ),
    // `(a, b) IN (subquery)` drops the columns that an index lacks, which changes the rows of EXCEPT and DISTINCT.
    patch(
        "(pExpr->x.pSelect->pPrior==0 || (pExpr->x.pSelect->selFlags",
        "SF_Values",
        "SF_MultiValue",
    ),
    patch_unique("if( nRhs<pOrigRhs->nExpr ){", "$0 pSelect->selFlags &= ~(u32)SF_Distinct;"),
    // DISTINCT in any term of a compound writes the result register before OFFSET skips the row.
    patch_unique(
        "(pSel->selFlags&SF_Distinct) && pSel->pLimit &&",
        "(pSel->pPrior || (pSel->selFlags&SF_Distinct)) && pSel->pLimit &&",
    ),
    // An aggregate's argument loses its affinity and collation if it is read from an index.
    patch(
        "if( pIEpr->bMaybeNullRow ) continue;",
        "if( pIEpr==0 ) break;",
        "$0 if( sqlite3ExprAffinity(pExpr)>SQLITE_AFF_NONE || sqlite3ExprCollSeq(pParse, pExpr) ) break;",
    ),
    // With a window function, GROUP BY is resolved twice, and an integer result would become a column number.
    // Any other constant forms the same groups.
    patch(
        "int sqlite3WindowRewrite(Parse *pParse, Select *p){",
        "p->pGroupBy = 0;",
        "$0 for(int index = 0; pGroupBy && index < pGroupBy->nExpr; index++){
           Expr **term = &pGroupBy->a[index].pExpr;
           if( sqlite3ExprIsInteger(sqlite3ExprSkipCollateAndLikely(*term), &(int){0}, 0, 0) ){
             Expr *constant = sqlite3PExpr(pParse, TK_NOTNULL, 0, 0);
             if( constant ){ sqlite3ExprAttachSubtrees(db, constant, *term, 0); *term = constant; }
           }
         }",
    ),
    // A condition that is copied into the right term of EXCEPT adds rows if it has another affinity there.
    patch(
        "static int pushDownWhereTerms(",
        "while( pSubq ){",
        "$0 if( pSubq->op==TK_EXCEPT && flotillaReadsMixedAffinity(pParse, pWhere, pSubq) ){
           pSubq = pSubq->pPrior;
           continue;
         }",
    ),
    // Only the parser sets this flag, and a trigger's statements were parsed with the schema.
    patch_unique("OK_IF_ALWAYS_TRUE(pWalker->pParse->hasCompound)", "1"),
    // The subqueries in FROM get their types before the correlated subqueries that read them.
    patch(
        "static void selectAddSubqueryTypeInfo(",
        "sqlite3SubqueryColumnTypes(",
        "sqlite3WalkSelect(pWalker, pSel); $0",
    ),
    patch("static void sqlite3SelectAddTypeInfo(", "sqlite3SelectWalkNoop", "flotillaAddSourceTypes"),
    // In a parenthesized join, the merged column of USING must precede the others of its name. SQLite adds it before
    // the adjacent table. It moves only where that is wrong, since its position shows in `*`.
    patch_unique(
        "const char *zUName = pUsing->a[ii].zName;",
        "$0 if( flotillaFindDistantUsing(pTabList, zUName)>=0 ) continue;",
    ),
    patch_unique(
        "tableSeen = 1;",
        r#"$0 if( (selFlags & SF_NestedFrom) && j<pTab->nCol && flotillaFindDistantUsing(pTabList, zName)==i ){
             pNew = sqlite3ExprListAppend(pParse, pNew, sqlite3Expr(db, TK_ID, zName));
             if( pNew==0 ) break;
             pX = &pNew->a[pNew->nExpr-1];
             pX->zEName = sqlite3MPrintf(db, "..%s", zName);
             pX->fg.eEName = ENAME_TAB;
             pX->fg.bUsingTerm = 1;
           }"#,
    ),
];

const REQUIRE_NO_FILTER: &str = "$0 && (pAggInfo->aFunc[0].pFExpr->flags & EP_WinFunc)==0";

const WRITES: &[Patch] = &[
    // UPDATE keeps an unchanged index entry while its row is deleted, and a key to the same table would find it.
    patch_unique(
        "if( pIdx->bHasExpr && aRegIdx",
        "$0 && !(pTab->u.tab.pFKey && sqlite3FkReferences(pTab))",
    ),
    // The check of uniqueness is copied to run again after REPLACE's triggers. A jump to its end is a conflict.
    patch_unique(
        "p2 = lblRecheckOk;",
        "$0 if( x.p2==addrConflictCk + nConflictCk ) p2 = sqlite3VdbeCurrentAddr(v) + nConflictCk;",
    ),
    // INSERT ... SELECT * copies records between equal indexes, but those of a table can lack added columns.
    patch_unique(
        "if( pDest->onError!=pSrc->onError",
        "$0 || (!HasRowid(pSrc->pTable) && IsPrimaryKeyIndex(pSrc) + IsPrimaryKeyIndex(pDest)==1)",
    ),
    // The condition of a partial index does not imply a column's value once a trigger may have changed it.
    patch(
        "static void wherePartIdxExpr(",
        "if( pPart->op==TK_AND ){",
        "if( DbMaskNonZero(sqlite3ParseToplevel(pParse)->writeMask) ) return; $0",
    ),
    // An INTEGER column keeps -0.0 as a float. Only an assigned value is converted, since a stored one can be in index keys.
    patch_unique(
        "endOfLoop = sqlite3VdbeMakeLabel(pParse);",
        "for(i=0; i<pTab->nCol; i++){ flotillaCodeZeroConversion(pParse, pTab, i, regData); } $0",
    ),
    patch(
        "sqlite3ExprCode(pParse, pChanges->a[j].pExpr, k);",
        "}",
        "$0 flotillaCodeZeroConversion(pParse, pTab, i, regNew);",
    ),
    patch_unique(
        "sqlite3VdbeAddOp3(v, OP_MakeRecord, dest.iSdst, dest.nSdst, regRec);",
        "for(int index=0; index<p->nCol; index++){ flotillaCodeZeroConversion(pParse, p, index, dest.iSdst); } $0",
    ),
    patch(
        "nSeenReplace++;",
        "sqlite3VdbeJumpHere(v, addr1);",
        "flotillaCodeZeroConversion(pParse, pTab, i, regNewData + 1); $0",
    ),
    // CREATE TABLE AS declares a CAST in a compound as NUM, but stores whole floats, which any UPDATE then converts.
    patch_unique(
        "p->nCol = p->nNVCol = pSelTab->nCol;",
        "for(Column *column = pSelTab->aCol; column < pSelTab->aCol + pSelTab->nCol; column++){
           if( column->affinity==SQLITE_AFF_FLEXNUM ) column->affinity = SQLITE_AFF_NUMERIC;
         } $0",
    ),
    // If all terms are REAL, so is the column, and its whole floats stay floats.
    patch_unique(
        "pCol->affinity = SQLITE_AFF_FLEXNUM;",
        "if( !flotillaAreAllTermsReal(pSelect, i) ) $0",
    ),
    // A generated column keeps -0.0 too. CREATE INDEX fills its index before the table lists it.
    patch(
        "void sqlite3ExprCodeGeneratedColumn(\n",
        "if( (pCol->colFlags & COLFLAG_VIRTUAL)!=0",
        "flotillaCodeGeneratedConversion(pParse, pTab, pCol, regOut); $0",
    ),
    patch_unique("int iSelfTab; ", "$0 int flotillaFillsDependentIndex;"),
    patch_unique(
        "sqlite3GenerateIndexKey(pParse,pIndex,iTab,regRecord,0,&iPartIdxLabel,0,0);",
        "pParse->flotillaFillsDependentIndex = flotillaEvaluatesVirtualColumn(pParse, pIndex);
         $0 pParse->flotillaFillsDependentIndex = 0;",
    ),
];

const CODE_INDEX_CONDITION: &str =
    "FLOTILLA_CODE_EXPRESSION(pIdx->pPartIdxWhere, FLOTILLA_RECOMPUTED_EXPRESSION, $0)";

/// Each use changes the next of the two calls in UPDATE.
const KEEP_STORED_COLUMNS: Patch = patch(
    "aXRef[i] = 99999;",
    "sqlite3ComputeGeneratedColumns(pParse, regNew, pTab);",
    "for(i=0; i<pTab->nCol; i++){
       if( !(pTab->aCol[i].colFlags & COLFLAG_STORED) || aXRef[i]>=0 ) continue;
       sqlite3ExprCodeGetColumnOfTable(v, pTab, iDataCur, i, regNew + sqlite3TableColumnToStorage(pTab, i));
     }
     pParse->flotillaChangedColumns = aXRef;
     sqlite3ComputeGeneratedColumns(pParse, (regNew), pTab);
     pParse->flotillaChangedColumns = 0;",
);

/// See schema_expressions.c.
const SCHEMA_EXPRESSIONS: &[Patch] = &[
    patch_unique("int iSelfTab; ", "$0 int flotillaExpressionKind; int *flotillaChangedColumns;"),
    patch_unique("unsigned nProgressOps;", "$0 u64 flotillaJsonEpoch;"),
    patch_unique("struct JsonParse {", "$0 u64 flotillaExpiryEpoch;"),
    patch_unique(
        "sqlite3ExprCodeCopy(pParse, pIdx->aColExpr->a[iIdxCol].pExpr, regOut);",
        "FLOTILLA_CODE_EXPRESSION(pIdx->aColExpr->a[iIdxCol].pExpr, FLOTILLA_RECOMPUTED_EXPRESSION, $0)",
    ),
    patch_unique(
        "sqlite3ExprCodeCopy(pParse, pIdx->aColExpr->a[i].pExpr, regIdx+i);",
        "FLOTILLA_CODE_EXPRESSION(pIdx->aColExpr->a[i].pExpr, FLOTILLA_RECOMPUTED_EXPRESSION, $0)",
    ),
    patch_unique(
        "sqlite3ExprIfFalseDup(pParse, pIdx->pPartIdxWhere, *piPartIdxLabel,\n                            SQLITE_JUMPIFNULL);",
        CODE_INDEX_CONDITION,
    ),
    patch_unique(
        "sqlite3ExprIfFalseDup(pParse, pIdx->pPartIdxWhere, addrUniqueOk,\n                            SQLITE_JUMPIFNULL);",
        CODE_INDEX_CONDITION,
    ),
    patch_unique(
        "sqlite3ExprCodeCopy(pParse, sqlite3ColumnExpr(pTab,pCol), regOut);",
        "FLOTILLA_CODE_EXPRESSION(sqlite3ColumnExpr(pTab, pCol),
           (pCol->colFlags & COLFLAG_STORED) ? FLOTILLA_STORED_EXPRESSION : FLOTILLA_RECOMPUTED_EXPRESSION, $0)",
    ),
    patch_unique(
        "iSrc = sqlite3TableColumnToStorage(pTab, iCol) - pParse->iSelfTab;",
        "$0 if( flotillaCodeNewColumn(pParse, pTab, pCol, iSrc, target) ) return target;",
    ),
    patch_unique(
        "pParse->zJson = sqlite3RCStrRef(p->zBuf);",
        "$0 pParse->flotillaExpiryEpoch = sqlite3_context_db_handle(ctx)->flotillaJsonEpoch + 1;",
    ),
    patch_unique(
        "pFromCache = jsonCacheSearch(ctx, pArg);",
        "if( (flgs & JSON_EDITABLE) || (SQLITE_PTR_TO_INT(sqlite3_user_data(ctx)) & JSON_BLOB) ){
           flotillaDiscardExpiredEdits(ctx);
         } $0",
    ),
    // UPDATE recomputes a stored column whose inputs are unchanged, now without their subtypes, and not its index entries.
    KEEP_STORED_COLUMNS,
    KEEP_STORED_COLUMNS,
    patch_unique(
        "sqlite3ComputeGeneratedColumns(pParse, regNewData+1, pTab);",
        "pParse->flotillaChangedColumns = aiChng; $0 pParse->flotillaChangedColumns = 0;",
    ),
    // Such a column keeps its value. It takes the subtype of an equal result, which other columns and triggers read.
    patch_unique(
        "sqlite3ExprCodeGeneratedColumn(pParse, pTab, pCol, x);",
        "int keptRegister = 0;
         if( pParse->flotillaChangedColumns && pParse->flotillaChangedColumns[i]<0 && (pCol->colFlags & COLFLAG_STORED) ){
           keptRegister = x;
           x = ++pParse->nMem;
         }
         $0 if( keptRegister ) flotillaCodeSubtypeCopy(pParse, x, keptRegister);",
    ),
    // An index has the value of a virtual column, but not its subtype.
    patch_unique(
        "iReg = sqlite3ExprCodeGetColumn(pParse, pExpr->y.pTab,",
        "IndexedExpr *indexedExpressions = pParse->pIdxEpr;
         if( flotillaNeedsColumnSubtype(pExpr) ) pParse->pIdxEpr = 0; $0",
    ),
    patch("iReg = sqlite3ExprCodeGetColumn(pParse, pExpr->y.pTab,", "return iReg;", "pParse->pIdxEpr = indexedExpressions; $0"),
    patch_unique(
        "if( pExpr->iTable!=pCk->iTabCur ) return WRC_Continue;",
        "$0 if( flotillaNeedsColumnSubtype(pExpr) ){ pCk->bUnidx = 1; return WRC_Abort; }",
    ),
    // A function's argument can be replaced by a column of a view, or by the equal term of its ORDER BY.
    patch_unique(
        "if( pNew->op==TK_TRUEFALSE ){",
        "if( pNew->op==TK_COLUMN ) pNew->flags |= pExpr->flags & EP_SubtArg; $0",
    ),
    patch_unique(
        "pItem->bOBPayload = 0;",
        "$0 pOBList->a[0].pExpr->flags |= pExpr->x.pList->a[0].pExpr->flags & EP_SubtArg;",
    ),
    // An aggregate query reads each column once, through its GROUP BY term or else its first reference.
    patch_unique(
        "fix_up_expr:",
        "$0 if( flotillaNeedsColumnSubtype(pExpr) ){
           ExprList *terms = pAggInfo->pGroupBy;
           ExprSetProperty(pCol->pCExpr, EP_SubtArg);
           if( terms && pCol->iSorterColumn<terms->nExpr ) ExprSetProperty(terms->a[pCol->iSorterColumn].pExpr, EP_SubtArg);
         }",
    ),
    // A record of GROUP BY's sorter has no subtypes, so those of virtual columns follow its values.
    patch_unique("struct AggInfo_col {", "$0 int flotillaSubtypeField;"),
    patch(
        "nCol = nGroupBy;",
        "regBase = sqlite3GetTempRange(pParse, nCol);",
        "for(i=0; i<pAggInfo->nColumn; i++){
           struct AggInfo_col *column = &pAggInfo->aCol[i];
           if( !column->pTab || column->iColumn<0 ) continue;
           if( column->pTab->aCol[column->iColumn].colFlags & COLFLAG_VIRTUAL ) column->flotillaSubtypeField = nCol++;
         } $0",
    ),
    patch(
        "nCol = nGroupBy;",
        "regRecord = sqlite3GetTempReg(pParse);",
        "for(i=0; i<pAggInfo->nColumn; i++){
           int field = pAggInfo->aCol[i].flotillaSubtypeField;
           if( field ) sqlite3VdbeAddOp2(v, OP_GetSubtype, regBase + pAggInfo->aCol[i].iSorterColumn, regBase + field);
         } $0",
    ),
    patch(
        "}else if( pAggInfo->useSortingIdx ){",
        "return target;",
        "if( pCol->flotillaSubtypeField ){
           sqlite3VdbeAddOp3(v, OP_Column, pAggInfo->sortingIdxPTab, pCol->flotillaSubtypeField, ++pParse->nMem);
           sqlite3VdbeAddOp2(v, OP_SetSubtype, pParse->nMem, target);
         } $0",
    ),
    // Nor has the temporary table of a window, so it gets a column for each subtype that a function reads.
    patch(
        "static int selectWindowRewriteExprCb(",
        "int iJoin = pExpr->w.iJoin;",
        "$0 int subtypeIndex = flotillaAppendSubtype(pParse, &p->pSub, pExpr);
         if( pParse->db->mallocFailed ) return WRC_Abort;",
    ),
    patch("static int selectWindowRewriteExprCb(", "int f = ", "if( iCol<0 ) iCol = p->pSub->nExpr - 1; $0"),
    patch(
        "static int selectWindowRewriteExprCb(",
        "pExpr->flags = f;",
        "$0 pExpr->iAgg = subtypeIndex;",
    ),
    patch("memcpy(pTab, pTab2, sizeof(Table));", "TF_Ephemeral", "$0 | FLOTILLA_WINDOW_TABLE"),
    patch(
        "iReg = sqlite3ExprCodeGetColumn(pParse, pExpr->y.pTab,",
        "return iReg;",
        "if( (pExpr->y.pTab->tabFlags & FLOTILLA_WINDOW_TABLE) && pExpr->iAgg>=0 ){
           sqlite3VdbeAddOp3(v, OP_Column, iTab, pExpr->iAgg, ++pParse->nMem);
           sqlite3VdbeAddOp2(v, OP_SetSubtype, pParse->nMem, iReg);
         } $0",
    ),
];

const KEEP_COUNTERS: &str = "{ i64 lastRowid = db->lastRowid, changeCount = db->nChange;
    $0 db->lastRowid = lastRowid; db->nChange = changeCount; }";

const VIRTUAL_TABLES: &[Patch] = &[
    // A write of one row has no statement journal, so nothing would undo the module's earlier changes.
    // FTS3's nested flush must get none: it would open the caller's savepoint first, whose rollback then undoes the flush.
    patch_unique(
        "sqlite3VdbeAddOp4(v, OP_VBegin, 0, 0, 0, vtab, P4_VTAB);",
        "$0 if( !db->nVdbeExec && flotillaHasShadowConstraints(db, pParse->apVtabLock[i]) ){
           pParse->isMultiWrite = pParse->mayAbort = 1;
         }",
    ),
    // FTS5 skips the savepoint of its own statement. After an earlier one with that index, it would obey its rollback.
    patch(
        "static int fts5SavepointMethod(",
        "if( pTab->p.pConfig->pzErrmsg )",
        "$0 pTab->iSavepoint = MIN(pTab->iSavepoint, iSavepoint); $0",
    ),
    // OR IGNORE and OR FAIL keep the module's changes, which only a conflict of its own or of a rowid precedes.
    patch(
        "\ncase OP_VUpdate:",
        "pOp->p4.pVtab->bConstraint",
        "$0 && (rc==SQLITE_CONSTRAINT || rc==SQLITE_CONSTRAINT_PRIMARYKEY || rc==SQLITE_CONSTRAINT_ROWID
                || (pOp->p5!=OE_Ignore && pOp->p5!=OE_Fail))",
    ),
    // These methods of a module write with statements of their own, which set `last_insert_rowid()` and `changes()`.
    patch_unique("rc = xMethod(pVTab->pVtab, iSavepoint);", KEEP_COUNTERS),
    patch_unique("rc = pModule->xUpdate(pVtab, nArg, apArg, &rowid);", KEEP_COUNTERS),
    patch_unique("rc = pModule->xFilter(pVCur, iQuery, pOp->p4.z, nArg, apArg);", KEEP_COUNTERS),
    patch_unique("rc = pVtab->pModule->xRename(pVtab, pName->z);", KEEP_COUNTERS),
    patch_unique("rc = xConstruct(db, pMod->pAux, nArg, azArg, &pVTable->pVtab, &zErr);", KEEP_COUNTERS),
    patch("(x = pVtab->pModule->xSync)!=0", "rc = x(pVtab);", KEEP_COUNTERS),
    // INSERT ... SELECT first collects its rows if it reads its own table, as it may through these modules.
    patch_unique(
        "pOp->opcode==OP_VOpen && pOp->p4.pVtab==pVTab",
        r#"($0) || (pOp->opcode==OP_VOpen
             && sqlite3StrICmp(pOp->p4.pVtab->pMod->zName, pVTab ? "fts5vocab" : "vector_top_k")==0)"#,
    ),
    // A module is not reentrant, so no foreign key or trigger runs when it writes its index. Applications do
    // refer to the rows of a virtual table through the shadow tables that have its rowids.
    patch_unique(
        "FKey *sqlite3FkReferences(Table *pTab){",
        "$0 if( FLOTILLA_IS_MODULE_INDEX(pTab) ) return 0;",
    ),
    patch_unique(
        "if( (pTab->pTrigger==0 && !tempTriggersExist(pParse->db))",
        "$0 || FLOTILLA_IS_MODULE_INDEX(pTab)",
    ),
    // While `matchinfo` counts the matches of NEAR, the rest of the query is on another row.
    patch(
        "static int fts3EvalGatherStats(",
        "while( pCsr->isEof==0 && rc==SQLITE_OK ){",
        "Fts3Expr *query = pCsr->pExpr; pCsr->pExpr = pRoot; $0",
    ),
    patch("static int fts3EvalGatherStats(", "pCsr->isEof = 0;", "$0 pCsr->pExpr = query;"),
    // The right side of NOT has no array for the counts of `matchinfo`.
    patch_unique(
        "fts3EvalUpdateCounts(pExpr->pRight, nCol);",
        "if( pExpr->eType!=FTSQUERY_NOT ) $0",
    ),
    // `matchinfo` finds the rows of a NEAR group through its loaded tokens, so the cheapest one is never deferred.
    patch_unique("struct Fts3TokenAndCost {", "$0 Fts3Expr *flotillaUnloadedGroup;"),
    patch_unique(
        "pTC->iToken = i;",
        "$0 pTC->flotillaUnloadedGroup = 0;
         for(Fts3Expr *group = pExpr->pParent; group && group->eType==FTSQUERY_NEAR; group = group->pParent){
           pTC->flotillaUnloadedGroup = group;
         }",
    ),
    patch_unique(
        "if( ii && pTC->nOvfl>=",
        "Fts3Expr *group = pTC->flotillaUnloadedGroup;
         for(iTC=0; group && iTC<nTC; iTC++){
           if( aTC[iTC].flotillaUnloadedGroup==group ) aTC[iTC].flotillaUnloadedGroup = 0;
         }
         if( ii && !group && pTC->nOvfl>=",
    ),
    // Beside a deferred token, a phrase after its last row would match with the positions of that row.
    patch_unique(
        "if( pCsr->pDeferred && (pExpr->bDeferred || (",
        "if( pExpr->bEof && !pExpr->bDeferred ) return 0; $0",
    ),
    // The first pass of `snippet` can free positions that it has collected, and the second may not replace them.
    patch(
        "static int fts3BestSnippet(",
        "/* Iterate through the expression twice",
        "memset(sIter.aPhrase, 0, nList * sizeof(SnippetPhrase)); $0",
    ),
    // A repeated scan of `fts5vocab` would point into pending terms, which the statement's next write frees.
    // A lookup of one term has a copy. A flush restarts the table's searches and aborts its other scans.
    patch(
        "static int fts5VocabFilterMethod(",
        "pCsr->colUsed = ",
        "if( !pEq && pCsr->pFts5->pIndex->nPendingData ) rc = sqlite3Fts5FlushToDisk(pCsr->pFts5); $0",
    ),
    // A leaf can exceed `pgsz` by a few bytes, and its size is stored in 16 bits.
    patch_unique("pConfig->pgsz = pgsz;", "pConfig->pgsz = MIN(pgsz, FTS5_MAX_PAGE_SIZE/2);"),
    // Any integer can name a cursor, also one that has freed its last row.
    patch_unique(
        "pCsr = fts5CursorFromCsrid(pAux->pGlobal, iCsrId);",
        "$0 if( pCsr && (pCsr->csrflags & FTS5CSR_EOF) ) pCsr = 0;",
    ),
    // A comment in an R-Tree's arguments can hide declared columns, for which a write then has no values.
    patch_unique("jj<pRtree->nAux", "$0 && pRtree->nDim2 + 3 + jj < nData"),
    // RETURNING runs after the module has chosen the rowid.
    patch_unique("p->tr_tm = TRIGGER_BEFORE;", "p->tr_tm = TRIGGER_AFTER;"),
    patch(
        "\ncase OP_VUpdate:",
        "db->lastRowid = rowid;",
        "$0 sqlite3VdbeMemSetInt64(&aMem[pOp->p3 + 1], rowid);",
    ),
    patch(
        "OP_VUpdate, 1, pTab->nCol+2, regIns,",
        "sqlite3MayAbort(pParse);",
        "$0 if( pParse->bReturning ){
           sqlite3VdbeAddOp2(v, OP_Copy, regIns + 1, regRowid);
           sqlite3TableAffinity(v, pTab, regData);
           regData = flotillaCodeReturnedRow(pParse, pTab, regRowid);
         }",
    ),
    // The module converts the types of its arguments, so it gets copies of the values that RETURNING reads.
    patch_unique(
        "sqlite3VdbeAddOp4(v, OP_VUpdate, 1, pTab->nCol+2, regIns,",
        "if( pParse->bReturning ){
           sqlite3VdbeAddOp3(v, OP_Copy, regIns, pParse->nMem + 1, pTab->nCol + 1);
           regIns = pParse->nMem + 1;
           pParse->nMem += pTab->nCol + 2;
         } $0",
    ),
    // `json_each` points into its argument, and the body of a RIGHT JOIN would overwrite a temporary register.
    patch_unique(
        "iReg = sqlite3GetTempRange(pParse, nConstraint+2);",
        "iReg = pParse->nMem + 1; pParse->nMem += nConstraint + 2;",
    ),
    // FTS5 detects a content query that reads its own table only when it is compiled, and it caches those queries.
    patch(
        "static int fts5OpenMethod(",
        "rc = fts5NewTransaction(pTab);",
        r#"if( pConfig->bLock ){
             pVTab->zErrMsg = sqlite3_mprintf("the content query of %s reads that table", pConfig->zName);
             return SQLITE_ERROR;
           } $0"#,
    ),
    // `fts5vocab` asks its table for the id of an idle cursor. A view could name a running one, which it would flush.
    patch(
        "Fts5Table *sqlite3Fts5TableFromCsrid(\n",
        "if( pCsr",
        "$0 && pCsr->ePlan==FTS5_PLAN_SPECIAL",
    ),
    // R-Tree moves an entry with REPLACE, which cascades to the children of `_rowid`. Its other statement updates.
    patch_unique("if( i!=3 || pRtree->nAux==0 ){", "if( i!=3 ){"),
    // With an auxiliary column, R-Tree would ignore a failed compilation, and then skip the missing statements.
    patch_unique("if( pRtree->nAux && rc!=SQLITE_NOMEM ){", "if( pRtree->nAux && rc==SQLITE_OK ){"),
];
