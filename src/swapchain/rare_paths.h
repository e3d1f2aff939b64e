/* Included before mypyc's C. Over half of that handles errors and integers too large for a machine word. Marked as cold,
   those paths move out of the way, so that the code that does run fills fewer cache lines and pages.
   The counting of references to large integers is left out: GCC would then take the usual path for cold too, after a `min`. */

#include "CPy.h"

#define COLD(function) extern __typeof__(function) function __attribute__((cold))

COLD(CPy_AddTraceback);
COLD(CPy_AttributeError);
COLD(CPy_TypeError);
COLD(CPy_TypeErrorTraceback);
COLD(CPyInt64_Overflow);
COLD(CPyTagged_Add_);
COLD(CPyTagged_IsEq_);
COLD(CPyTagged_IsLt_);
COLD(CPyTagged_Subtract_);
COLD(PyErr_SetNone);
COLD(PyErr_SetString);

/* When frees nest deeply, Python puts an object aside, on a list that runs through the garbage collector's headers.
   mypyc lets that happen to an `acyclic` object too, which has no header, and so the memory before it is overwritten.
   Python leaves an object alone if it is not told its type's deallocator. */
#undef CPy_TRASHCAN_BEGIN
#define CPy_TRASHCAN_BEGIN(object, dealloc) \
    Py_TRASHCAN_BEGIN(object, (PyType_IS_GC(Py_TYPE(object)) ? (destructor)dealloc : NULL))
