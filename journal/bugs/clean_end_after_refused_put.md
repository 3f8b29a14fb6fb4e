# clean_end_after_refused_put

**Found by** a model, testing 0.6.0.

**How it showed.** A sole writer's last put passed `expected_bytes`. It went on and closed, and readers got `end_of_stream` without that step.

**Cause.** The client refused the put before it had declared the step.

**Fix.** A writer remembers a step past all that it has put, whose puts or draft failed for any reason, even a timeout. Its close declares that step first, so readers get `incomplete`. To declare it at the refusal would forbid a corrected declaration.

**Test.** `test_clean_end_after_refused_put`.

**Cost.** One more command, in such a close. A step that the writer follows with later ones stays a gap in the numbers, since to declare it could hold up those for a whole fill timeout. A step that can never fit cannot be declared.
