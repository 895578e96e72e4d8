// Plays Hockey as ../contact.c does, through the Unity package: `SUREFOOT_TOKEN=... mono Contact.exe ID`.

using System;
using System.Runtime.InteropServices;
using System.Threading;
using Surefoot;

static class Contact
{
    [DllImport("surefoot")]
    static extern IntPtr hockey_game();

    struct Unread { }

    [StructLayout(LayoutKind.Sequential)]
    struct Input
    {
        public byte Direction, Thrust, Buttons, Offer;
    }

    const byte Carry = 4, Ride = 8;
    static Client<Unread, Input> client;
    static View view;

    static void Frame(Input input)
    {
        Thread.Sleep(4);
        view = client.Frame(input);
    }

    static void Hold(Input input)
    {
        for (ulong until = view.PredictedTick + 100; view.ConfirmedTick < until;) Frame(input);
    }

    static void Main(string[] arguments)
    {
        var token = Environment.GetEnvironmentVariable("SUREFOOT_TOKEN");
        var views = Environment.GetEnvironmentVariable("SUREFOOT_VIEWS").Split(',');
        using (var game = Game.FromExport(hockey_game()))
        using (client = new Client<Unread, Input>(game, token, views))
        {
            var east = new Input { Thrust = 255 };
            while (client.NearBodies.Count == 0 || client.Neighbours.Count == 0) Frame(new Input());
            while (client.NearBodies.Count == 0 || client.NearBodies[0].GapMm > 0) Frame(east);
            Hold(east);
            var guard = client.NearBodies[0];
            // These lie all over the struct, so they also check its layout.
            if (!guard.IsLevel || guard.AwayX != -NearBody.One || guard.XMm != guard.SavedXMm || (guard.Data >> 16 & Carry) == 0)
                throw new Exception("expected a guard to the east who carries");
            Console.Write($"blocked by {guard.Session} at {view.Position.X:0}, ");

            Hold(new Input { Buttons = Ride });
            var mount = client.MountOf(ulong.Parse(arguments[0]));
            Console.WriteLine($"rides {mount} at height {view.Position.Y:0}, corrections {view.Corrections}, marks {client.Marks}");
        }
    }
}
