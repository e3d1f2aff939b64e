"""Runs the asyncio client against a lab, whose time moves only while it is driven."""

import asyncio


async def drive(lab, work, step_ms=0.0):
    task = asyncio.ensure_future(work)
    async with asyncio.timeout(240):
        while not task.done():
            lab.wait(step_ms)
            await asyncio.sleep(0.001)
    return task.result()
