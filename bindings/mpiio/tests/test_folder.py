"""The layer on a shared folder, in both formats."""

import test_clients
import test_promises
from rig import Rig


class Clients(test_clients.Clients):
    folder_format = "segments"


class FlatClients(Rig):
    folder_format = "flat"
    both_ways = Clients.both_ways
    test_every_datatype_constructor = Clients.test_every_datatype_constructor
    test_hdf5 = Clients.test_hdf5
    test_pnetcdf = Clients.test_pnetcdf


class Promises(test_promises.Writers, Rig):
    folder_format = "segments"


class FlatPromises(test_promises.Writers, Rig):
    folder_format = "flat"
