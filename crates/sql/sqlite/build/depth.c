/*
** Limits the real depth of expression trees, over which SQLite recurses without the allocations that check
** the stack. Its own limit omits FROM clauses, windows and whatever replaces a column, an alias or a view.
**
** A tree grows in the parser, when a copy of another tree replaces one of its leaves, and when the planner
** joins terms with AND, which it continues after an error.
*/

#define FLOTILLA_MAX_EXPRESSION_DEPTH 4000

/* Returns whether `depth` is allowed. Otherwise SQLite unwinds as from a failed allocation. */
static int flotillaCheckDepth(sqlite3 *db, int depth){
  if( depth<=FLOTILLA_MAX_EXPRESSION_DEPTH ) return 1;
  if( !db->mallocFailed ) flotillaHooks.reportExcessiveDepth(FLOTILLA_MAX_EXPRESSION_DEPTH);
  sqlite3OomFault(db);
  return 0;
}

/* Sets the depth of the symbol that replaces the `count` symbols from `first` on the parser's stack. */
static void flotillaReduceDepth(sqlite3 *db, yyStackEntry *first, int count, int isExpression){
  int depth = 0;
  for(int index = 0; index < count; index++) depth = MAX(depth, first[index].flotillaDepth);
  first->flotillaDepth = depth + isExpression;
  flotillaCheckDepth(db, first->flotillaDepth);
}

/* `db->flotillaDepth` includes the depth of the leaf that the copy will replace. */
static Expr *flotillaCopyExpression(sqlite3 *db, const Expr *expression, int flags){
  Expr *copy = flotillaCheckDepth(db, ++db->flotillaDepth) ? exprDup(db, expression, flags, 0) : 0;
  db->flotillaDepth--;
  return copy;
}

/* The copy of a view or a CTE that `select` reads starts at the depth of `select`. */
static int flotillaExpandSelect(Walker *walker, Select *select){
  sqlite3 *db = walker->pParse->db;
  int outerDepth = db->flotillaDepth;
  db->flotillaDepth = MAX(outerDepth, select->flotillaDepth);
  int result = selectExpander(walker, select);
  db->flotillaDepth = outerDepth;
  return result;
}
