# K2710: a Python user's replaced key still joined

**Fixed.** A tester, which was a model, found it (`clients7/05`).

**Cause.** The binding had no way to tie keys to a home, so stored keys always said that their user had none.

**Fix.** `register` ties the client's `Keys`, which must then be stored again. Text that was stored before stays untied.

**Test.** `test_keys_that_are_stored_after_a_registration_name_no_other_home`.
