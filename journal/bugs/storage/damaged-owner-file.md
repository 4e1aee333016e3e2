# A damaged `owner` file counted as an order to take the folder over

A model that had not written the code found this by reading. A device server took an `owner` file that it could not read for one that an operator had removed. It then deleted the control nodes' copy of its settings, just when its disk was suspect.

Only an absent file now means that. With any other that gives no owner, the server exits and says what to do, so it stays down until an operator has looked.

`test_a_damaged_owner_file_is_no_order_to_take_the_folder_over` in `test_device_files.py` shows it.
