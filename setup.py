"""Compiles the modules that every message passes through, from their ordinary Python source, with mypyc.

Every C file in the package is built too, as the module of its name. If anything fails to compile, or with
SWAPCHAIN_PURE=1, nothing compiled is installed: the same source is interpreted, and `swapchain --version` says so.
SWAPCHAIN_MULTI_FILE=1 makes a C file for each module, which a compiler cache can reuse.
"""

import os
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec, module_from_spec, spec_from_file_location
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext
from setuptools.errors import BaseError, CCompilerError

PACKAGE = Path("src/swapchain")
# Patterns under PACKAGE, one a line. `**` takes in sub-packages.
HOT = [
    "client/inbox.py",
    "client/transport.py",
    "client/waiters.py",
    "client_protocol/poller.py",
    "client_protocol/stream.py",
    "cluster/bridge/connection.py",
    "cluster/bridge/loop.py",
    "cluster/bridge/state.py",
    "cluster/clock/bounds.py",
    "cluster/counter_layout.py",
    "cluster/net/codec.py",
    "cluster/net/inboxes.py",
    "cluster/node/disk.py",
    "cluster/node/host_link.py",
    "cluster/node/local_faults.py",
    "cluster/node/loop.py",
    "cluster/node/outside_clients.py",
    "cluster/node/runtime.py",
    "cluster/writes/appender.py",
    "cluster/writes/slots.py",
    "cluster/writes/unmoved.py",
    "gateway/*.py",
    "hardware/**/*.py",
    "noise.py",
    "planning/**/*.py",
    "policies/*.py",
    "protocol/**/*.py",
    "runtime/applications.py",
    "runtime/callback_timer.py",
    "runtime/crash_points.py",
    "runtime/event_queue.py",
    "runtime/node_runtime.py",
    "runtime/tally.py",
    "runtime/trace_files.py",
    "runtime/workload.py",
    "sim/borders.py",
    "sim/disk.py",
    "sim/pipes.py",
    "sim/scheduler.py",
    "storage/last_write.py",
    "storage/packing.py",
]
# Exceptions to HOT. `mapped_cells` and `objects` need ctypes, and `capacity` SciPy. The next four call plug-ins.
# The last three hold msgspec's classes, which it builds itself.
INTERPRETED = [
    "**/__init__.py",
    "storage/mapped_cells.py",
    "checkpoints/objects.py",
    "planning/capacity/*.py",
    "policies/custom*.py",
    "policies/node_question.py",
    "planning/timetables/custom_order.py",
    "planning/routes/custom_route.py",
    "planning/circuits/table.py",
    "planning/timetables/table.py",
    "protocol/ledger/repair_messages.py",
    # These serve few of a site's commands, or hold msgspec's classes too.
    "gateway/index_file.py",
    "gateway/mail*.py",
    "gateway/processor.py",
    "gateway/senders.py",
    "gateway/unread.py",
]
# Functions that a turn calls, with the types of their arguments and result. The `direct_*.h` have them.
DIRECT_CALLS = {
    "cluster._native.copy_to": (["i64", "bytes"], "None"),
    "cluster._native.fence": ([], "None"),
    "cluster._native.inode_at": (["i64", "bytes", "i64"], "i64"),
    "cluster._native.post": (["i64"], "None"),
    "cluster._native.receive_joined": (["i64"], "bytes"),
    "cluster._native.send_written": (["i64", "BytesWriter"], "bool"),
    "cluster.clock._dispatch.queue": (["i64", "i64"], "None"),
    "cluster.clock._dispatch.sleep": (["i64"], "None"),
    "runtime._allocator.allocate_directly": (["bool"], "None"),
}
# Modules whose indexes into a `vec` are in range by construction, and never negative. Only the interpreter checks them.
UNCHECKED = [
    "swapchain.planning.booking.calendar",
    "swapchain.protocol.identity_map",
    "swapchain.runtime.event_queue",
]
# Functions of librt that compiled code reaches through a table, and those in direct_containers.h that take their place.
INLINED = {
    "LibRTStrings_BytesWriter_internal": "swapchain_new_writer",
    "LibRTStrings_BytesWriter_getvalue_internal": "swapchain_written",
    "LibRTStrings_BytesWriter_truncate_internal": "swapchain_truncate",
    "VecI64Api.append": "swapchain_append_number",
    "VecTApi.append": "swapchain_append_object",
    "VecTApi.pop": "swapchain_pop_object",
}
MOST_LISTED_CLASSES = 12  # in one check of an object's class
# How often each patch of mypyc has applied. One that no longer fits a new mypyc would only slow the build's result.
APPLIED = Counter(
    dict.fromkeys(
        [
            "setters", "borrowed fields", "rare branches", "new objects", "freed objects", "likely methods",
            "class checks", *UNCHECKED, *DIRECT_CALLS, *INLINED,
        ],
        0,
    )
)  # fmt: skip


def matching(patterns):
    files = set()
    for pattern in patterns:
        found = set(PACKAGE.glob(pattern))
        if not found:
            raise SystemExit(f"setup.py: {pattern} matches no file in {PACKAGE}")
        files |= found
    return files


def hot_modules():
    """Fails if a module that is written for mypyc has been left out, as after a move."""
    hot = matching(HOT) - matching(INTERPRETED)
    for file in sorted(set(PACKAGE.glob("**/*.py")) - hot - matching(INTERPRETED)):
        if re.search(r"^from (librt|mypy_extensions)\b", file.read_text(), re.MULTILINE):
            raise SystemExit(f"setup.py: {file} uses mypyc's types, but HOT leaves it out")
    return sorted(map(str, hot))


def mypycify_for_checkpoints(files, **options):
    """As `mypycify`, but a checkpoint can be loaded: `__new__` gives a blank object, and `Final` fields have setters.

    mypyc's own `serializable`, or doing without `Final`, would slow the code that uses the classes. So they are changed
    after that code is translated. mypyc is itself compiled, and can be patched only where its source is run instead.
    """
    from mypyc.namegen import NameGenerator

    build, emit = (from_source(f"mypyc.{name}") for name in ("build", "codegen.emitmodule"))
    to_c, count_references = emit.compile_ir_to_c, emit.insert_ref_count_opcodes
    emit.insert_ref_count_opcodes = lambda function: count_references(borrow_final_fields(function))

    def to_c_with_setters(groups, modules, *rest):
        for module in modules.values():
            for each in module.classes:
                each.final_attributes.clear()
                APPLIED["setters"] += hasattr(each, "_serializable")
                each._serializable = True  # noqa: SLF001
            for function in module.functions:
                if module.fullname in UNCHECKED:
                    APPLIED[module.fullname] += trust_indexes(function)
                mark_rare_branches(function)
        classes = [each for module in modules.values() for each in module.classes]
        names = NameGenerator([list(modules)])

        def patched(text):
            text = with_likely_methods(with_direct_objects(text, classes), classes, names)
            return with_listed_classes(text, classes, names)

        return {
            group: [(name, patched(text)) for name, text in files]
            for group, files in to_c(groups, modules, *rest).items()
        }

    build.emitmodule, emit.compile_ir_to_c = emit, to_c_with_setters
    modules = build.mypycify(files, multi_file=True, **options)
    if unused := [name for name, count in APPLIED.items() if not count]:
        raise SystemExit(f"setup.py: these patches no longer fit mypyc: {', '.join(unused)}")
    return modules


def borrow_final_fields(function):
    """A `Final` field of an argument outlives the call, so reading it need not count a reference.

    mypyc still counts one for a store to a `vec`, and that touches the first page of each that is mapped.
    """
    from mypyc.ir.ops import Assign, GetAttr
    from mypyc.ir.rtypes import RInstance, RVec

    steps = [step for block in function.blocks for step in block.ops]
    lasting = set(function.arg_regs) - {step.dest for step in steps if isinstance(step, Assign)}
    for step in steps if function.name != "__init__" else ():
        if (
            isinstance(step, GetAttr)
            and isinstance(step.type, RInstance | RVec)
            and step.obj in lasting
            and any(step.attr in each.final_attributes for each in step.class_type.class_ir.mro)
        ):
            step.is_borrowed = True
            lasting.add(step)
            APPLIED["borrowed fields"] += 1
    return function


def trust_indexes(function):
    """Takes every index to be in range, and returns how many there are.

    The check of one is an unsigned comparison which, if it fails, is followed by another for a negative index.
    """
    from mypyc.ir.ops import Branch, ComparisonOp, Integer
    from mypyc.ir.rtypes import bit_rprimitive

    def compares(block):
        end = block.ops[-1]
        return (
            isinstance(end, Branch) and isinstance(end.value, ComparisonOp) and end.value.op == end.value.ULT
        )

    checks = [block.ops[-1] for block in function.blocks if compares(block) and compares(block.ops[-1].false)]
    for check in checks:
        check.value = Integer(1, bit_rprimitive)
    return len(checks)


def mark_rare_branches(function):
    """An index is seldom negative, and an integer seldom too large for a machine word."""
    from mypyc.ir.ops import Branch, ComparisonOp, Integer, IntOp
    from mypyc.ir.rtypes import is_tagged

    for branch in (block.ops[-1] for block in function.blocks):
        if (
            not isinstance(branch, Branch)
            or not isinstance(test := branch.value, ComparisonOp)
            or branch.rare
        ):
            continue
        number, left = test.rhs.value if isinstance(test.rhs, Integer) else None, test.lhs
        if test.op == test.ULT or (test.op, number) in ((test.SLE, 2**62 - 1), (test.SGE, -(2**62))):
            usual = True
        elif number == 0 and isinstance(left, IntOp) and left.op == left.AND and is_tagged(left.lhs.type):
            if not isinstance(left.rhs, Integer) or left.rhs.value != 1:
                continue
            usual = test.op == test.EQ
        else:
            continue
        if branch.op == branch.BOOL and not branch.traceback_entry:
            if usual != branch.negated:
                branch.true, branch.false, branch.negated = branch.false, branch.true, usual
            branch.rare = True
            APPLIED["rare branches"] += 1


def with_direct_objects(text, classes):
    """Makes mypyc's C allocate and free the plain classes' objects with direct_objects.h."""
    from mypyc.namegen import exported_name

    heads = {
        f"{exported_name(each.fullname)}Object": "0" if each.is_acyclic else "GC_HEAD"
        for each in classes
        if not (
            each.has_dict or each.builtin_base or each.allow_interpreted_subclasses or each.has_weakref_list()
        )
    }

    def new(found):
        if (struct := found[1]) not in heads:
            return found[0]
        APPLIED["new objects"] += 1
        return f"({struct} *)swapchain_new(type, sizeof({struct}), {heads[struct]})"

    def free(found):
        before, struct, after, clear = found.groups()
        if struct not in heads:
            return found[0]
        APPLIED["freed objects"] += 1
        return f"{before}if (swapchain_free((PyObject *)self, {heads[struct]}, {clear})) return;\n{after}"

    APPLIED.update(name for name in DIRECT_CALLS if f"{c_name(name)}(" in text)
    for slow, quick in INLINED.items():
        APPLIED[slow] += text.count(f"{slow}(")
        text = text.replace(f"{slow}(", f"{quick}(")
    text = re.sub(r"\((\w+) \*\)type->tp_alloc\(type, 0\)", new, text)
    return re.sub(
        r"(_dealloc\((\w+) \*self\)\n\{\n(?: .*\n)*?)( +CPy_TRASHCAN_BEGIN.*\n +(\w+)\()", free, text
    )


def with_likely_methods(text, classes, names):
    """A virtual call that has only one or two bodies to choose from compares and calls directly, and can be inlined."""
    from mypyc.ir.ops import LoadErrorValue, Return

    by_struct = {each.struct_name(names): each for each in classes}

    def can_return(method):
        ends = [block.ops[-1] for block in method.blocks]
        return any(isinstance(end, Return) and not isinstance(end.value, LoadErrorValue) for end in ends)

    def call(found):
        virtual, index, struct, arguments = found.groups()
        kinds = by_struct[struct].concrete_subclasses() or []
        methods = {each.vtable_entries[int(index)].method for each in [by_struct[struct], *kinds]}
        bodies = sorted(f"CPyDef_{each.cname(names)}" for each in methods if can_return(each))
        if len(bodies) > 2:
            return found[0]
        APPLIED["likely methods"] += 1
        return "".join(f"likely({virtual} == {body}) ? {body}{arguments} : " for body in bodies) + found[0]

    return re.sub(r"(CPY_GET_METHOD\(\w+, \w+, (\d+), (\w+), .*?\)\))(\([^()]*\))(?=; /\*)", call, text)


def with_listed_classes(text, classes, names):
    """A check for a class with few subclasses compares with each. Python would search a tuple that is cold."""
    by_type = {f"CPyType_{each.name_prefix(names)}": each for each in classes if each.is_ext_class}

    def check(original, value, type_name):
        kinds = by_type[type_name].concrete_subclasses() if type_name in by_type else None
        if kinds is None or len(kinds) > MOST_LISTED_CLASSES:
            return original
        APPLIED["class checks"] += 1
        types = [f"CPyType_{each.name_prefix(names)}" for each in kinds] + [type_name]
        return "(" + " || ".join(f"Py_TYPE({value}) == {each}" for each in types) + ")"

    text = re.sub(r"PyObject_TypeCheck\((\w+), (\w+)\)", lambda found: check(*found.group(0, 1, 2)), text)
    return re.sub(
        r"((\w+) = \(PyObject \*\)(CPyType_\w+);\n +\w+ = )(CPy_TypeCheck\((\w+), \2\))",
        lambda found: found[1] + check(*found.group(4, 5, 3)),
        text,
    )


def allow_vec_of_objects():
    """`vec[object]` works when interpreted. To compile it, mypyc lacks only the name of that type in C."""
    from mypyc.ir.rtypes import object_rprimitive
    from mypyc.primitives.registry import load_address_op

    load_address_op("builtins.object", object_rprimitive, "PyBaseObject_Type")


def c_name(direct_call):
    return f"swapchain_{direct_call.rpartition('.')[2]}"


def declare_direct_calls():
    from mypyc.ir import ops, rtypes
    from mypyc.primitives.registry import function_op

    types = {
        "None": rtypes.none_rprimitive, "bool": rtypes.bool_rprimitive, "i64": rtypes.int64_rprimitive,
        "bytes": rtypes.bytes_rprimitive, "BytesWriter": rtypes.bytes_writer_rprimitive,
    }  # fmt: skip
    for name, (arguments, result) in DIRECT_CALLS.items():
        function_op(
            f"swapchain.{name}",
            [types[each] for each in arguments],
            types[result],
            c_name(name),
            ops.ERR_MAGIC,
        )


def from_source(name):
    compiled = Path(find_spec(name).origin)
    spec = spec_from_file_location(name, compiled.with_name(f"{name.rpartition('.')[2]}.py"))
    module = module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def extensions():
    files = hot_modules()
    if os.environ.get("SWAPCHAIN_PURE") == "1":
        return []
    allow_vec_of_objects()
    declare_direct_calls()
    modules = mypycify_for_checkpoints(files, opt_level="2", debug_level="0", group_name="swapchain.hot")
    # Hidden symbols can be inlined, and link-time optimisation builds on all cores.
    # GCC counts the paths for errors in a function's size, so by its own limit it would inline hardly any.
    options = ["-fvisibility=hidden", "-flto=auto", "-fno-plt", "--param=max-inline-insns-auto=90"]
    for header in ("rare_paths.h", "direct_objects.h", "direct_containers.h", "direct_calls.h"):
        options += ["-include", str(PACKAGE / header)]
    modules[0].extra_compile_args = [*modules[0].extra_compile_args, *options]
    modules[0].include_dirs = [*modules[0].include_dirs, "build/swapchain"]
    modules[0].extra_link_args = ["-flto=auto"]
    for file in sorted(PACKAGE.glob("**/*.c")):
        modules.append(
            Extension(".".join(file.relative_to(PACKAGE.parent).with_suffix("").parts), [str(file)])
        )
    return modules


class BuildAllOrNothing(build_ext):
    """mypyc's small modules only load its large one, so they could not be imported without it."""

    def build_extensions(self):
        compile_in_turn = self.compiler.compile

        def compile_side_by_side(sources, **options):
            with ThreadPoolExecutor(os.cpu_count()) as pool:
                return list(pool.map(lambda source: compile_in_turn([source], **options)[0], sources))

        self.compiler.compile, self.parallel = compile_side_by_side, True
        try:
            super().build_extensions()
        except (BaseError, CCompilerError) as error:
            self.warn(f"compiling failed, so swapchain will be interpreted: {error}")
            for module in self.extensions:
                Path(self.get_ext_fullpath(module.name)).unlink(missing_ok=True)
            self.extensions = []


setup(ext_modules=extensions(), cmdclass={"build_ext": BuildAllOrNothing})
