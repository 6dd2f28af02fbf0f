# Overload: a bound on the node's waiters, and the price of a refusal
