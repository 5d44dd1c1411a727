# N632: a filter refused `x != 5e-324`

**Found by** an independent model-run test of the core, as a lead. That is Python's text for the least double.

**Cause.** [N167's fix](n167-float-literals.md) lets a value's shortest text mean that value, and asked Java for it. Java prints at least two digits, here `4.9E-324`. Only the smallest few values differ so.

**Fix.** The value rounded to one digit counts too, if it reads back as that value. `3e-324` is still refused.

**Test.** Four cases of `FilterTest.theShortestTextOfATinyValueMeansIt` failed before.
