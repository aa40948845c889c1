"""A Processing provider that runs the program patchcensus."""


def classFactory(_interface):
    from .provider import Plugin

    return Plugin()
