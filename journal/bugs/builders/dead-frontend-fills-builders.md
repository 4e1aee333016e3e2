# A dead front-end cost whole trains if the builders had little memory

**Found by** a model that tested 0.4.0. With a long buffer, a fifth of the trains were lost as "overload" on an idle machine.

**Cause.** Each attempt waited anew for the front-end, with its memory reserved. So the builders saved one memory's worth of trains for each wait, and the other front-ends overflowed.

**Fix.** A builder whose memory is full gives up on a front-end that has not answered for as long as the buffers last. Its further attempts still ask that front-end, but do not wait, until it is heard or another builder saves its module.
Two more waits came in turn for each memory's worth. Front-ends heard of free memory only with the next renewal, and now hear at once. They also waited for module 0 to choose a builder, and now the lowest module that is being saved stands in for it.

**Tests.** `LittleMemory` in `tests/sim/absent_frontend_test.cpp`, and `test_a_dead_front_end_costs_no_whole_train_if_the_builders_have_little_memory`.

**Wrong guesses.** The first version took every front-end for silent once a full builder had asked it nothing for a while, which the simulator showed in 18 of 1,200 seeds. Sparing only for front-ends that the control nodes no longer hear would leave out short buffers, and front-ends that are cut off from the builders alone.

**Cost.** If the builders hold less than `takeover_s` of beam, a pause of nearly `buffer_s` can cost its module. Builders that hold little more than a healthy hall needs, about 0.1 s of beam in the simulator, cannot catch up after the wait, and still lose trains.
