# Where the main job's time goes

## The question

How far is `swapchain run continental` from what 32 cores allow, in each of its phases? Do the cores compute, send, wait for the disk
or wait for each other, and why are the last ones last? Our own machine was running tests, so this needs one borrowed machine of 32 cores.
