/* libSQL's additions to SQL that need SQLite's internals. src/functions has the functions themselves. */

/* Defines a function for all connections, at no cost to any. `name` is in lower case. Only an aggregate has `finalize`. */
void flotilla_add_builtin_function(
  const char *name,
  int argumentCount,
  int isDeterministic,
  void *userData,
  void (*call)(sqlite3_context*, int, sqlite3_value**),
  void (*finalize)(sqlite3_context*)
){
  static FuncDef definitions[192];
  static int definitionCount;
  if( definitionCount==ArraySize(definitions) ) abort();
  FuncDef *definition = &definitions[definitionCount++];
  definition->nArg = argumentCount;
  definition->funcFlags = SQLITE_FUNC_BUILTIN | SQLITE_UTF8 | (isDeterministic ? SQLITE_FUNC_CONSTANT : 0);
  definition->pUserData = userData;
  definition->xSFunc = call;
  definition->xFinalize = finalize;
  definition->zName = name;
  sqlite3InsertBuiltinFuncs(definition, 1);
}

/* Registers a table-valued function at its first use, as SQLite does `json_each`. */
static Module *flotillaRegisterModule(sqlite3 *db, const char *name){
  void *userData = 0;
  const sqlite3_module *module = flotillaHooks.findModule(name, &userData);
  return module ? sqlite3VtabCreateModule(db, name, module, userData, 0) : 0;
}

/* Returns whether the value of the constraint at `index` depends on another table of the join. */
int flotilla_is_correlated_constraint(sqlite3_index_info *plan, int index){
  HiddenIndexInfo *hidden = (HiddenIndexInfo*)&plan[1];
  return termFromWhereClause(hidden->pWC, plan->aConstraint[index].iTermOffset)->prereqRight!=0;
}

static int flotillaIsVectorIndexOption(const Expr *option){
  static const char *const patterns[] = {
    "metric=cos", "metric=cosine", "metric=l2", "type=diskann",
    "alpha=_%", "compress\\_neighbors=_%", "insert\\_l=_%", "max\\_neighbors=_%", "search\\_l=_%",
  };
  for(int index = 0; option->op==TK_STRING && index < ArraySize(patterns); index++){
    if( sqlite3_strlike(patterns[index], option->u.zToken, '\\')==0 ) return 1;
  }
  return 0;
}

static int flotillaIsCall(const Expr *expression, const char *name){
  return expression->op==TK_FUNCTION && sqlite3StrICmp(expression->u.zToken, name)==0;
}

static int flotillaCountVectorMarker(Walker *walker, Expr *expression){
  walker->u.n += flotillaIsCall(expression, "libsql_vector_idx");
  return WRC_Continue;
}

/* Returns whether the condition of an index has more than the term of `flotillaRestrictVectorIndex`. */
static int flotillaIsPartialIndex(const Expr *condition){
  return condition && !flotillaIsCall(condition, "flotilla_check_vector");
}

/*
** Returns the WHERE clause of a new index. That of a vector index gets a term that validates the vector and
** is always false, so the index's B-tree stays empty, as in libSQL's files.
*/
static Expr *flotillaRestrictVectorIndex(Parse *parse, Table *table, ExprList *keys, Expr *condition){
  sqlite3 *db = parse->db;
  Expr *key = keys->a[0].pExpr;
  if( parse->eParseMode>=PARSE_MODE_RENAME ) return condition;
  int isMarked = flotillaIsCall(key, "libsql_vector_idx");
  int markerCount = isMarked;
  /* Any other call would fail each insert. A stored schema with one must load, so that it can be dropped. */
  if( !db->init.busy ){
    Walker walker = {.xExprCallback = flotillaCountVectorMarker};
    sqlite3WalkExprList(&walker, keys);
    sqlite3WalkExpr(&walker, condition);
    markerCount = walker.u.n;
  }
  if( markerCount==0 ) return condition;

  ExprList *arguments = isMarked && markerCount==1 && keys->nExpr==1 ? key->x.pList : 0;
  Expr *column = arguments ? arguments->a[0].pExpr : 0;
  int columnIndex = column && column->op==TK_ID ? sqlite3ColumnIndex(table, column->u.zToken) : -1;
  if( columnIndex<0 ){
    sqlite3ErrorMsg(parse, "vector index: expected one key, libsql_vector_idx(column, ...), on a column of %s",
                    table->zName);
    return condition;
  }
  const char *type = sqlite3ColumnType(&table->aCol[columnIndex], "");
  /* A stored schema must load even after a change of the column's type. */
  if( !db->init.busy ){
    if( !flotillaHooks.isVectorType(type) ){
      sqlite3ErrorMsg(parse, "vector index: unexpected vector column type '%s', expected one like F32_BLOB(768)", type);
    }
    if( !HasRowid(table) && sqlite3PrimaryKeyIndex(table)->nKeyCol!=1 ){
      sqlite3ErrorMsg(parse, "vector index: %s has neither a rowid nor a primary key of one column", table->zName);
    }
    for(int index = 1; index < arguments->nExpr; index++){
      if( !flotillaIsVectorIndexOption(arguments->a[index].pExpr) ){
        sqlite3ErrorMsg(parse, "vector index: argument %d is not an option like 'metric=l2'", index + 1);
      }
    }
  }
  ExprList *checkArguments = sqlite3ExprListAppend(parse, 0, sqlite3ExprDup(db, column, 0));
  checkArguments = sqlite3ExprListAppend(parse, checkArguments, sqlite3Expr(db, TK_STRING, type));
  Token name;
  sqlite3TokenInit(&name, "flotilla_check_vector");
  Expr *check = sqlite3ExprFunction(parse, checkArguments, &name, 0);
  return condition ? sqlite3PExpr(parse, TK_AND, condition, check) : check;
}

/* Returns the end of `word`, if that is the next token of `sql`. Otherwise, or if `sql` is null, returns null. */
static const char *flotillaSkipWord(const char *sql, const char *word){
  if( !sql ) return 0;
  int type;
  i64 length;
  while( (length = sqlite3GetToken((const u8*)sql, &type)), type==TK_SPACE || type==TK_COMMENT ) sql += length;
  return length==(i64)strlen(word) && sqlite3StrNICmp(sql, word, length)==0 ? sql + length : 0;
}

/*
** Returns the length of `[STRICT,] RANDOM ROWID` at the start of `sql`, or 0. The parser gets all of it as one
** name, for which its grammar has a rule.
*/
static int flotillaMatchRandomRowid(const char *sql){
  const char *start = flotillaSkipWord(flotillaSkipWord(sql, "strict"), ",");
  const char *end = flotillaSkipWord(flotillaSkipWord(start ? start : sql, "random"), "rowid");
  return end ? (int)(end - sql) : 0;
}
