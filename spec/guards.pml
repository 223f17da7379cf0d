/*
 * What every model shares: guards that can be taken away, and checks that say their name.
 */

/* A configuration takes one guard away with -DWITHOUT=name. */
#ifndef WITHOUT
#define WITHOUT nothing
#endif
mtype:guard = { nothing };
#define has(g) (WITHOUT != g)

/* The verifier prints the expression that failed, so each property is a variable. */
#define check(property, holds) property = (holds); assert(property)

#define bit(n) (1 << (n))
#define among(set, n) (((set) >> (n)) & 1)
