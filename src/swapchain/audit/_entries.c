// The C twin of _entries.py, which documents it.

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { NOTHING, WHOLE, REAL, TEXT, LETTERS, TAGS = 16, SLOTS = 32 };

typedef struct { int64_t kind, offset, size, needed; uint64_t usual, usual_stored; } Slot;
typedef struct { const uint8_t *at, *end; } Reader;

static int number(Reader *in, int bytes, uint64_t *value) {
    if (in->end - in->at < bytes) return 0;
    for (*value = 0; bytes--;) *value = *value << 8 | *in->at++;
    return 1;
}

// Whether an array begins here. If so, its header is passed.
static int array(Reader *in, uint64_t *length) {
    if (in->at == in->end) return 0;
    uint8_t head = *in->at;
    if (head >> 4 == 9) return *length = *in->at++ & 15, 1;
    return (head == 0xdc || head == 0xdd) && (in->at++, number(in, head == 0xdc ? 2 : 4, length));
}

static int text(Reader *in, uint64_t length, int64_t kind, uint64_t *value, uint64_t *stored) {
    if ((kind != TEXT && kind != LETTERS) || (uint64_t)(in->end - in->at) < length) return 0;
    uint64_t letters = 0;
    for (*value = 0; length--; in->at++) {
        *value = (*value ^ *in->at) * 0x9E3779B97F4A7C15u + 1;
        *value ^= *value >> 32;
        letters |= 1u << (*in->at & 31);
    }
    *stored = kind == TEXT ? *value : letters;
    return 1;
}

static int scalar(Reader *in, int64_t kind, uint64_t *value, uint64_t *stored) {
    if (in->at == in->end) return 0;
    uint8_t head = *in->at++;
    if (head >> 5 == 5) return text(in, head & 31, kind, value, stored);
    if (head >= 0xd9 && head <= 0xdb) return number(in, 1 << (head - 0xd9), value) && text(in, *value, kind, value, stored);
    if (head == 0xcb) return kind == REAL && number(in, 8, value) && (*stored = *value, 1);
    if (head < 0x80 || head >= 0xe0) *value = (int8_t)head;
    else if (head == 0xc2 || head == 0xc3) *value = head & 1;
    else if (head >= 0xcc && head <= 0xd3) {
        int bytes = 1 << (head & 3), spare = 64 - 8 * bytes;
        if (!number(in, bytes, value)) return 0;
        if (head >= 0xd0) *value = (int64_t)(*value << spare) >> spare;
    } else return 0;
    if (kind == REAL) {
        double real = (int64_t)*value;
        memcpy(value, &real, 8);
    }
    *stored = *value;
    return kind == WHOLE || kind == REAL;
}

static int entry(Reader *in, const Slot *slots, uint8_t *row) {
    uint64_t left, inner, digest, value, stored;
    if (!array(in, &left) || !left-- || !scalar(in, WHOLE, &digest, &stored) || digest >= TAGS) return 0;
    const Slot *slot = slots + digest * SLOTS;
    if (!slot->kind) return 0;
    for (row[8] = digest++; slot->kind; slot++) {
        while (left && array(in, &inner)) left += inner - 1;
        value = slot->usual, stored = slot->usual_stored;
        if (left ? left--, !scalar(in, slot->kind, &value, &stored) : slot->needed) return 0;
        if (slot->size == 8) memcpy(row + slot->offset, &stored, 8);
        else for (int i = 0; i < slot->size; i++) row[slot->offset + i] = stored >> 8 * i;
        digest = (digest ^ value) * 0x9E3779B97F4A7C15u + 1;
        digest ^= digest >> 32;
    }
    memcpy(row, &digest, 8);
    return !left;
}

static PyObject *parse(PyObject *self, PyObject *args) {
    Py_buffer data, slots, rows;
    Py_ssize_t count;
    if (!PyArg_ParseTuple(args, "y*y*w*n", &data, &slots, &rows, &count)) return NULL;
    Reader in = {data.buf, (const uint8_t *)data.buf + data.len};
    int sound = slots.len == sizeof(Slot) * TAGS * SLOTS;
    for (Py_ssize_t i = 0; sound && i < count; i++) sound = entry(&in, slots.buf, (uint8_t *)rows.buf + rows.len / count * i);
    sound = sound && in.at == in.end;
    PyBuffer_Release(&data), PyBuffer_Release(&slots), PyBuffer_Release(&rows);
    return PyBool_FromLong(sound);
}

static PyMethodDef methods[] = {{"parse", parse, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_entries", NULL, -1, methods};

PyMODINIT_FUNC PyInit__entries(void) { return PyModule_Create(&module); }
