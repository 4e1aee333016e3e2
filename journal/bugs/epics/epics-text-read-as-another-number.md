# An IOC read a text as another number

A model that had not written the code found that the text "1e3" put 1 in a `longout`. The gateway checked the limits against 1000, but sent the text, which the IOC reads by C's rules for integers. So "010" became 8.

A text that means a whole number is now sent to a numeric field as plain digits. The outcome is still `unknown` if the PV reads back as another text. `test_a_text_reaches_an_integer_as_the_number_that_was_checked` shows it.
