/* Reads the parsed schema for src/schema_queries.rs. A null `schemaName` searches as SQL does. */

/* Parses the schema if necessary, and returns a result code. */
int flotilla_load_schema(sqlite3 *db){
  char *message = 0;
  int code = sqlite3Init(db, &message);
  sqlite3ErrorWithMsg(db, code, message ? "%s" : 0, message);
  sqlite3DbFree(db, message);
  return sqlite3ApiExit(db, code);
}

/* Returns the name of the schema of the ordinary table `name`, or null. */
const char *flotilla_find_table_schema(sqlite3 *db, const char *schemaName, const char *name){
  Table *table = sqlite3FindTable(db, name, schemaName);
  return table && IsOrdinaryTable(table) ? db->aDb[sqlite3SchemaToIndex(db, table->pSchema)].zDbSName : 0;
}

/* Returns the module of the virtual table `name` if that module does not exist, and otherwise null. */
const char *flotilla_find_missing_module(sqlite3 *db, const char *schemaName, const char *name){
  Table *table = sqlite3FindTable(db, name, schemaName);
  if( !table || !IsVirtual(table) || sqlite3HashFind(&db->aModule, table->u.vtab.azArg[0]) ) return 0;
  return table->u.vtab.azArg[0];
}

/* Calls `visit` with the child table of each key that references `parentName`, which need not exist. */
void flotilla_visit_children(sqlite3 *db, const char *schemaName, const char *parentName,
                             void (*visit)(void *argument, const char *childName), void *argument){
  Schema *schema = db->aDb[sqlite3FindDbName(db, schemaName)].pSchema;
  for(FKey *key = sqlite3HashFind(&schema->fkeyHash, parentName); key; key = key->pNextTo){
    visit(argument, key->pFrom->zName);
  }
}

/* Returns the name of an index or a generated column of `table` in whose expression `walker` aborts, or null. */
static const char *flotillaFindStoredExpression(Table *table, Walker *walker){
  if( !table || !IsOrdinaryTable(table) ) return 0;
  for(Index *index = table->pIndex; index; index = index->pNext){
    if( sqlite3WalkExprList(walker, index->aColExpr) || sqlite3WalkExpr(walker, index->pPartIdxWhere) ) return index->zName;
  }
  for(Column *column = table->aCol; column < table->aCol + table->nCol; column++){
    if( (column->colFlags & COLFLAG_GENERATED) && sqlite3WalkExpr(walker, sqlite3ColumnExpr(table, column)) ){
      return column->zCnName;
    }
  }
  return 0;
}

static int flotillaMatchLike(Walker *walker, Expr *expression){
  return expression->op==TK_FUNCTION && sqlite3StrICmp(expression->u.zToken, "like")==0 ? WRC_Abort : WRC_Continue;
}

/* Returns an index or a generated column with LIKE. `name` is that of its table, or of any index of that table. */
const char *flotilla_find_stored_like(sqlite3 *db, const char *schemaName, const char *name){
  Index *index = sqlite3FindIndex(db, name, schemaName);
  Walker walker = {.xExprCallback = flotillaMatchLike};
  return flotillaFindStoredExpression(index ? index->pTable : sqlite3FindTable(db, name, schemaName), &walker);
}

/* Matches what SQLite resolves to something else only while no column has that name. */
static int flotillaMatchUnboundName(Walker *walker, Expr *expression){
  const char *name = (const char*)walker->u.aiCol;
  int isString = expression->op==TK_STRING && ExprHasProperty(expression, EP_DblQuoted) && walker->eCode;
  if( isString || expression->op==TK_TRUEFALSE ) return sqlite3StrICmp(expression->u.zToken, name) ? WRC_Continue : WRC_Abort;
  return expression->op==TK_COLUMN && expression->iColumn<0 && sqlite3IsRowid(name) ? WRC_Abort : WRC_Continue;
}

/* Returns an index or a generated column of the table `name` whose meaning a column `columnName` would change. */
const char *flotilla_find_unbound_name(sqlite3 *db, const char *schemaName, const char *name, const char *columnName,
                                       int includesStrings){
  Walker walker = {.xExprCallback = flotillaMatchUnboundName, .eCode = includesStrings, .u.aiCol = (int*)columnName};
  return flotillaFindStoredExpression(sqlite3FindTable(db, name, schemaName), &walker);
}

static int flotillaConnectPlaceholder(sqlite3 *db, void *userData, int argumentCount, const char *const *arguments,
                                      sqlite3_vtab **table, char **message){
  int code = sqlite3_declare_vtab(db, "CREATE TABLE x(x)");
  if( code!=SQLITE_OK ) return code;
  *table = sqlite3MallocZero(sizeof(sqlite3_vtab));
  return *table ? SQLITE_OK : SQLITE_NOMEM;
}

static int flotillaRefusePlan(sqlite3_vtab *table, sqlite3_index_info *plan){
  return SQLITE_ERROR;
}

static int flotillaFreePlaceholder(sqlite3_vtab *table){
  sqlite3_free(table);
  return SQLITE_OK;
}

/* Registers or removes a module `name` whose tables can only be dropped. */
int flotilla_set_placeholder_module(sqlite3 *db, const char *name, int isRegistered){
  static const sqlite3_module module = {
    .xConnect = flotillaConnectPlaceholder,
    .xBestIndex = flotillaRefusePlan,
    .xDisconnect = flotillaFreePlaceholder,
  };
  return sqlite3_create_module(db, name, isRegistered ? &module : 0, 0);
}
