/*
** Makes the JSON functions in an index or a virtual column depend only on the stored row
** (journal/bugs/json-in-schema-expressions.md). A new value also has a subtype, and the JSONB of the edit that produced it.
*/

static int flotillaFindJsonState(Walker *walker, Expr *expression){
  if( flotillaChargeSearch(walker) ) return WRC_Abort;
  int returnsJsonb = expression->op==TK_FUNCTION && sqlite3_strnicmp(expression->u.zToken, "jsonb", 5)==0;
  return returnsJsonb || ExprHasProperty(expression, EP_SubtArg) ? WRC_Abort : WRC_Continue;
}

static int flotillaFindGeneratedJsonState(Walker *walker, Expr *expression){
  if( flotillaFindJsonState(walker, expression)==WRC_Abort ) return WRC_Abort;
  if( expression->op!=TK_COLUMN || expression->iColumn<0 ) return WRC_Continue;
  Table *table = expression->y.pTab;
  if( walker->eCode || !(table->aCol[expression->iColumn].colFlags & COLFLAG_VIRTUAL) ) return WRC_Continue;
  /* One search of all virtual columns replaces a recursion through their dependencies. */
  walker->eCode = 1;
  Walker search = {.pParse = walker->pParse, .xExprCallback = flotillaFindJsonState};
  for(Column *column = table->aCol; column < table->aCol + table->nCol; column++){
    if( !(column->colFlags & COLFLAG_VIRTUAL) ) continue;
    if( sqlite3WalkExpr(&search, sqlite3ColumnExpr(table, column))==WRC_Abort ) return WRC_Abort;
  }
  return WRC_Continue;
}

/* Sets `flotillaExpressionKind` to `kind`, unless `expression` is nested or reads no JSON state. Returns the previous kind. */
static int flotillaBeginExpression(Parse *parse, Expr *expression, int kind){
  int previousKind = parse->flotillaExpressionKind;
  Walker search = {.pParse = parse, .xExprCallback = flotillaFindGeneratedJsonState};
  if( !previousKind && sqlite3WalkExpr(&search, expression)==WRC_Abort ){
    parse->flotillaExpressionKind = kind;
    /* The opcode requires a valid register. */
    sqlite3VdbeAddOp2(parse->pVdbe, OP_Null, 0, ++parse->nMem);
    FLOTILLA_ADD_OPERATION(parse->pVdbe, FLOTILLA_EXPIRE_JSON_EDITS, parse->nMem);
  }
  return previousKind;
}

/* Loads a column of a new row from `sourceRegister`. Returns 0 if SQLite's own code applies. */
static int flotillaCodeNewColumn(Parse *parse, Table *table, Column *column, int sourceRegister, int targetRegister){
  if( !parse->flotillaExpressionKind || (column->colFlags & (COLFLAG_BUSY|COLFLAG_NOTAVAIL)) ) return 0;
  if( column->colFlags & COLFLAG_VIRTUAL ){
    /* As for a stored row, it is a part of the enclosing expression. */
    column->colFlags |= COLFLAG_BUSY;
    sqlite3ExprCodeGeneratedColumn(parse, table, column, targetRegister);
    column->colFlags &= ~COLFLAG_BUSY;
    return 1;
  }
  if( parse->flotillaExpressionKind==FLOTILLA_STORED_EXPRESSION ) return 0;
  sqlite3VdbeAddOp2(parse->pVdbe, OP_SCopy, sourceRegister, targetRegister);
  sqlite3VdbeAddOp1(parse->pVdbe, OP_ClrSubtype, targetRegister);
  if( column->affinity==SQLITE_AFF_REAL ) sqlite3VdbeAddOp1(parse->pVdbe, OP_RealAffinity, targetRegister);
  return 1;
}

/* Discards the cached results of the edits that precede the current expression. Their JSONB can differ from their text's. */
static void flotillaDiscardExpiredEdits(sqlite3_context *call){
  JsonCache *cache = sqlite3_get_auxdata(call, JSON_CACHE_ID);
  int keptCount = 0;
  if( !cache ) return;
  for(int index = 0; index < cache->nUsed; index++){
    JsonParse *entry = cache->a[index];
    if( entry->flotillaExpiryEpoch && entry->flotillaExpiryEpoch<=cache->db->flotillaJsonEpoch ){
      jsonParseFree(entry);
    }else{
      cache->a[keptCount++] = entry;
    }
  }
  cache->nUsed = keptCount;
}

/* Returns whether a function reads the subtype of the virtual column `expression`. */
static int flotillaNeedsColumnSubtype(Expr *expression){
  return ExprHasProperty(expression, EP_SubtArg) && expression->y.pTab && expression->iColumn>=0
      && (expression->y.pTab->aCol[expression->iColumn].colFlags & COLFLAG_VIRTUAL);
}

/* Gives `targetRegister` the subtype of `sourceRegister`, if their values are equal. */
static void flotillaCodeSubtypeCopy(Parse *parse, int sourceRegister, int targetRegister){
  Vdbe *vdbe = parse->pVdbe;
  int subtypeRegister = ++parse->nMem;
  int comparisonAddress = sqlite3VdbeAddOp3(vdbe, OP_Ne, sourceRegister, 0, targetRegister);
  sqlite3VdbeAddOp2(vdbe, OP_GetSubtype, sourceRegister, subtypeRegister);
  sqlite3VdbeAddOp2(vdbe, OP_SetSubtype, subtypeRegister, targetRegister);
  sqlite3VdbeJumpHere(vdbe, comparisonAddress);
}

/* Returns whether `expression`, which a window's table stores, can have a subtype. */
static int flotillaMayHaveSubtype(Parse *parse, Expr *expression){
  /* `min` and `max` keep their argument's. An aggregate of an outer query has none without a window either. */
  if( expression->op==TK_AGG_FUNCTION ) return expression->op2==0;
  if( expression->op!=TK_COLUMN ) return sqlite3ExprCanReturnSubtype(parse, expression);
  Table *table = expression->y.pTab;
  /* A column of a view or a subquery may yet be replaced by a virtual column. `json_each` also sets subtypes. */
  return flotillaNeedsColumnSubtype(expression) || (table && (!IsOrdinaryTable(table) || (table->tabFlags & TF_Ephemeral)));
}

/* Returns the index of `subtype(expression)` in `*list`, which it appends if necessary, or -1 if no function reads it. */
static int flotillaAppendSubtype(Parse *parse, ExprList **list, Expr *expression){
  if( !ExprHasProperty(expression, EP_SubtArg) || !flotillaMayHaveSubtype(parse, expression) ) return -1;
  if( (*list)->nExpr>=SQLITE_MAX_COLUMN ) return -1;
  Token name;
  sqlite3TokenInit(&name, "subtype");
  Expr *argument = sqlite3ExprDup(parse->db, expression, 0);
  /* The window's subquery resolves an aggregate again. */
  if( argument && argument->op==TK_AGG_FUNCTION ) argument->op = TK_FUNCTION;
  ExprList *arguments = sqlite3ExprListAppend(parse, 0, argument);
  Expr *call = sqlite3ExprFunction(parse, arguments, &name, 0);
  if( call ) call->w.iOfst = 0;
  for(int index = 0; index < (*list)->nExpr; index++){
    if( !parse->db->mallocFailed && sqlite3ExprCompare(0, (*list)->a[index].pExpr, call, -1) ) continue;
    sqlite3ExprDelete(parse->db, call);
    return index;
  }
  *list = sqlite3ExprListAppend(parse, *list, call);
  return *list ? (*list)->nExpr - 1 : -1;
}
