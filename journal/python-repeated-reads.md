# A write after another's commit

The driver repeats a transaction's reads under the write lock, and continues if their results are equal.
