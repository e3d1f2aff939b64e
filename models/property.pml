/*
 * A property is a variable, so that a failed assertion names it. With -DONLY=name, no other is checked.
 */
#define PROPERTY(name) hidden byte name = true
#ifdef ONLY
#define check(name, holds) name = (holds); assert(ONLY)
#else
#define check(name, holds) name = (holds); assert(name)
#endif
