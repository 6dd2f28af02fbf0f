/* Corrects conversions to a numeric affinity, except where an existing index has their results (journal/sqlite-wrong-answers.md). */

static int flotillaPrefersIntegers(const Column *column){
  return column->affinity==SQLITE_AFF_INTEGER || column->affinity==SQLITE_AFF_NUMERIC;
}

/* Converts -0.0 to 0 in a column of a new row, if that column stores other whole floats as integers. */
static void flotillaCodeZeroConversion(Parse *parse, Table *table, int columnIndex, int firstRegister){
  Column *column = &table->aCol[columnIndex];
  if( !IsOrdinaryTable(table) || columnIndex==table->iPKey || (column->colFlags & COLFLAG_GENERATED) ) return;
  if( !flotillaPrefersIntegers(column) ) return;
  int valueRegister = firstRegister + sqlite3TableColumnToStorage(table, columnIndex);
  FLOTILLA_ADD_OPERATION(parse->pVdbe, FLOTILLA_CONVERT_ZERO, valueRegister);
}

static int flotillaFindVirtualColumn(Walker *walker, Expr *expression){
  if( flotillaChargeSearch(walker) ) return WRC_Abort;
  if( expression->op!=TK_COLUMN || expression->iColumn<0 ) return WRC_Continue;
  return walker->u.pTab->aCol[expression->iColumn].colFlags & COLFLAG_VIRTUAL ? WRC_Abort : WRC_Continue;
}

/* Returns whether a virtual column is an operand in the condition or a key of `index`, including a key's definition. */
static int flotillaEvaluatesVirtualColumn(Parse *parse, Index *index){
  Table *table = index->pTable;
  Walker search = {.pParse = parse, .xExprCallback = flotillaFindVirtualColumn, .u.pTab = table};
  if( sqlite3WalkExpr(&search, index->pPartIdxWhere) ) return 1;
  for(int keyIndex = 0; keyIndex < index->nKeyCol; keyIndex++){
    int columnIndex = index->aiColumn[keyIndex];
    Expr *key = columnIndex==XN_EXPR ? index->aColExpr->a[keyIndex].pExpr : 0;
    if( columnIndex>=0 && (table->aCol[columnIndex].colFlags & COLFLAG_VIRTUAL) ){
      key = sqlite3ColumnExpr(table, &table->aCol[columnIndex]);
    }
    if( sqlite3WalkExpr(&search, key) ) return 1;
  }
  return 0;
}

/* A view or a trigger can give any table's values to a full-text index. */
static int flotillaHasFullTextIndex(Parse *parse, Schema *schema){
  Walker search = {.pParse = parse};
  for(HashElem *entry = sqliteHashFirst(&schema->tblHash); entry; entry = sqliteHashNext(entry)){
    Table *table = sqliteHashData(entry);
    if( flotillaChargeSearch(&search) ) return 1;
    if( IsVirtual(table) && table->u.vtab.nArg>0 && sqlite3StrNICmp(table->u.vtab.azArg[0], "fts", 3)==0 ) return 1;
  }
  return 0;
}

/* 0 and -0.0 are equal keys, but an expression or a token can distinguish them. A STRICT table has refused such rows. */
static int flotillaIndexMayReadNegativeZero(Parse *parse, Table *table){
  if( table->tabFlags & TF_Strict ) return 0;
  for(Index *index = table->pIndex; index; index = index->pNext){
    if( flotillaEvaluatesVirtualColumn(parse, index) ) return 1;
  }
  return parse->flotillaFillsDependentIndex || flotillaHasFullTextIndex(parse, table->pSchema);
}

/* Precedes the affinity of a generated column. A virtual one must give each stored row the index keys of earlier releases. */
static void flotillaCodeGeneratedConversion(Parse *parse, Table *table, Column *column, int valueRegister){
  int isVirtual = column->colFlags & COLFLAG_VIRTUAL;
  if( flotillaPrefersIntegers(column) && !(isVirtual && flotillaIndexMayReadNegativeZero(parse, table)) ){
    FLOTILLA_ADD_OPERATION(parse->pVdbe, FLOTILLA_CONVERT_ZERO, valueRegister);
  }
}

static int flotillaAreAllTermsReal(Select *firstTerm, int columnIndex){
  for(Select *term = firstTerm; term; term = term->pNext){
    if( sqlite3ExprAffinity(term->pEList->a[columnIndex].pExpr)!=SQLITE_AFF_REAL ) return 0;
  }
  return 1;
}
