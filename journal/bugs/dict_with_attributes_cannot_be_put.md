# dict_with_attributes_cannot_be_put

**Found by** a model, testing the clients.

**How it showed.** Every put of a dict whose items are its attributes raised `KeyError`.

**Cause.** The writer asked the object for `coords`, to know a Dataset.

**Fix.** It asks the class.

**Test.** `test_dict_with_attributes_cannot_be_put`.

**Cost.** None.
